# Large takes from a pool moved a leader on a starved host

**Mended.** Slowness.

## How it showed

Three nodes shared one core, and twenty steps took 50,000 items each. Both peers then found the leader's answers slow, and it handed over. With two such clusters on a core, that happened in 20 runs of 24.

## Cause

Each item was sought twice in every large action that was still undecided. By `perf`, those searches were two thirds of the leader's thread. A starved host settles late, so each step cost more than the last.
Followers do none of that work, so the leader stood out. And at about 14 ms of processor time a step was too short to be [excused](slow-step.md).

We had suspected the pings' own class, which came at about the same time.

## Fix

A take's items are sorted anyway. They are now compared with each undecided action, and with the pool, in one pass over both, which ends at once if the set has nothing that far.

To excuse shorter steps was the other option. But the kernel tells the watchdog of processor time in units of 10 ms, and more excuses would widen [another bug](excused-for-everything.md).
A node that is starved enough still gives way: with three clusters on a core that builds also used, in 14 runs of 45, against 17 of 18 before.

## Test

`tools/stories/run a_pool_of_a_million`, which then passed 36 times of 36 with two clusters on a core. `taken.rs` and `touched.rs` compare the pass with the plain way.

## Cost

None.
