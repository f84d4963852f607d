# Turns of lone replays, held reads, heads and small nodes

An independent test of [the turns of lone replays](../bugs/lone-replay-holds-up-worker.md), of [held reads](../bugs/reads-close-connections.md), and of [how heads are saved on small nodes](../bugs/limits-add-up.md#three-shards-are-enough-with-workers).
**It found two regressions,** both in the turns.

| find | kind | showed | state |
|---|---|---|---|
| [A long call that begins between two turns stops the replay and all other work](../bugs/lone-replay-waits-for-others.md) | hang | 2 of 2 | mended |
| [A lone replay never goes on while its worker always has other replays](../bugs/lone-replay-waits-for-others.md) | hang | 2 of 2 | mended |

Both break the promise of `docs/reference/size-limits.md` that a long replay holds up only its own run, or keep that run from its end. Both scripts passed on the code from before the turns.

By reading, a step's first held read could have any size, up to a frame's 64 MiB, and none of it counted. What it has beyond 2 MiB now does. Only a unit test shows that.

## What held

- Nodes of 1 GiB ran 2,000 workflows with results of 70 to 900 KB. The release `6fd6bd7e` then opened their folder, with heads of up to 5 MB, and this build opened the release's. All 160 runs in flight ended with the right value.
- Two storms through an upgrade mixed both builds' nodes and workers, on nodes of 2 GB, with 58 faults and 108,000 requests. One rule broke once, while every node was the release's: [its known bug](../bugs/history-lacks-cancellation.md).
- A lone replay ended well on this SDK with the release's nodes, and on the release's SDK with these nodes. Neither gave turns. A replay of 18 s still ends the release's TypeScript worker.
- Three long replays at once ended well, beside calls of 0.3 s and of 100 s. A replay that killed its worker after 12 s was named after four deaths, beside calls of 0.3 s.

## Leads

- A lone request's first turn still waits for every open call, and its worker refuses work meanwhile. Beside calls of 100 s, a replay that killed its worker had not been named after 200 s.
- Rust workers took turns only in the conversations, and not as processes.
- A node of 2 GiB or less takes 2.6 times the CPU for results of 900 KB, nearly all of it in the kernel.
