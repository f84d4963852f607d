# Long replays in workers

An independent test of [the time limit for each activation](../bugs/replay-outlasts-time-limit.md), and of the cases' move onto `tools/harness`. **It found no regression,** and three older bugs.

| find | kind | showed | state |
|---|---|---|---|
| [One replay of over 15 s ends every Rust worker](../bugs/replays-end-workers.md) | crash | 3 of 3 | mended |
| [Hundreds of short replays at once block or end a Python or TypeScript worker](../bugs/replays-end-workers.md) | crash | 4 of 4 | mended |
| [After two deaths of workers, a long replay keeps all other work from the next](../bugs/lone-replay-holds-up-worker.md) | hang | 6 of 6 | mended |

All three break the promise of `docs/reference/size-limits.md` that a long replay holds up only its own run.

## What held

Replays of 40 s ran in each SDK, with one worker and with three. Meanwhile a leader was killed, stopped or paused, or a worker was killed or stopped. A client ran short workflows beside them.
With Rust's replays sliced, all 27 such trials ended with the right output and lost no other worker, and no short workflow took a second. Before the new limit, a Python replay of 40 s was begun five times, and its run paused.

With the shared slice, 700 replays at once were each begun once, in every SDK, and no short workflow took over 0.2 s.

## The harness

Each lab was read against its former self. No change was found that lets a case pass with its bug back, or fail by chance.
A sample of 33 cases from nine folders ran against the release `6fd6bd7e`. Of these 25 showed their bugs, and the other eight pass there under the former labs too.
The cases of `admitted/` and `storage/` were not run.

## Leads

- A worker cannot be told to stop a replay. After a handover the old one goes on beside the new, so a replay of 40 s took 81 to 88 s on a single worker.
- A worker takes the first activations of new runs, and those of kept runs, as they come. Hundreds that each compute for 50 ms can still block it for 15 s. This was not tried.
- Replays take turns, so a full window of slow ones could all pass their time limits together. That needs 30 s for one round of activations. It was not tried.
