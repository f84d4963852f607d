# A worker's replay of over 30 s never ends

**Mended.** Hang.

## How it showed

CI failed in `python/long_replay_kills_worker`: the run had "waited 50 s for a worker's decision", where its replay computes for 20 s. The first guess was a slow host and an impatient test.
That was wrong. With a replay of 80 s the run had not ended after 300 s, twice in two tries, and the worker had begun it four or five times.

## Cause

A `start` had one time limit of 30 s, however many activations it replayed. The node then sent it again. A worker cannot be told to stop a replay, so the old one went on beside the new, and slowed it. Its decision was thrown away.
On a host that was one and a half times slower, the case crossed that limit.

## Fix

A replay has the limit once for each activation, as the code had when it first ran. Code that blocks its worker is still found in 10 s, by its silence.
That needs a worker to answer pings during a replay, which [not all did](replays-end-workers.md).

## Test

`crates/protocol/src/workers/tests/replays.rs`. The case now [waits until the run or its worker ends](../test-changes.md).

## Cost

If a worker answers its pings and never answers a replay, the run pauses later: after four times 30 s for each activation. It shows as stuck meanwhile.
