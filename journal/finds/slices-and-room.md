# Sliced replays, room for children, and checked hosts

An independent test of three fixes, on real processes: [sliced replays](../bugs/replays-end-workers.md), [telling parents of room](../bugs/dropped-result-of-a-child.md) and
[checking a new host](../bugs/running-machine-takes-a-wrong-host.md). It found no lost data and no wrong answer.

| find | kind | showed | before the slices | state |
|---|---|---|---|---|
| [A Rust run that was replayed alone is paused for the next request's crash](../bugs/lone-replay-blamed-for-next.md) | promise | 2 of 2 | 0 of 3 | mended |
| So is a Python run | promise | 1 of 2 | 1 of 4 | mended |

## What held

- **Replays under faults.** In each SDK, two trials replayed runs on two workers: 120 runs at once in Python and TypeScript, and eight in Rust. Meanwhile nodes were killed and paused, workers were drained and killed, and runs were cancelled and killed.
  Every run that was not stopped gave the right output. No worker died unasked, and no node logged a reply out of turn.
- **Children of a full shard.** 420 parents each had a child with an input of 200 KB, on nodes of 1 GiB, and 32 of them were cancelled. In three trials, two of them with nine faults of nodes, no child's step ran twice, and each other parent got its child's output.
  Without faults, all had ended 22 s after the children were let go, against 48 s before the fix.
- **New hosts under TLS.** A new host was let in after a mistyped file was corrected, after a silent listener had held its port, and with a peer paused. So was a move to the host that another machine had just left. Each trial read back its 20 checkouts, with one charge each.

## Leads

All are from reading.

- Python and TypeScript go on with a replay whose connection has closed. It takes its share of the slice, and can run beside a lone request, which would be blamed if it ended the worker. That was so, and [is mended](../bugs/replay-outlives-connection.md).
- Replays get one slice in a turn, however long the turn's other work takes. On an overloaded worker, they could pass their time limits.
- Replays take turns, so they end together. A drain whose 30 s are too few for all may finish none.
- A host that is mistyped as that of a drained machine is taken while that machine still runs.
- `is_taken` compares the addresses that other machines' names had when `up` started, so it may refuse an address that has been given out again.
