# Timers that fall due together

**Problem.** A shard rang 20,000 timers a second whatever it could finish. With 100,000 due at one moment, other runs waited for seconds, and leaders changed. 10,000 schedules on one minute were worse.

**Those waits are now tenths of a second or less. The goal of 50 ms is not shown to be met.**

## Two causes

- **Woken runs took their places at [the gate](gate.md), but never waited for one.** They now have a limit of their own, of the same kind, with a target of 10 ms where the home's is 300. While it is reached, no evicted run is reloaded for its timer.
  Timers may always have as many runs under way as clients do, so that an overload does not starve them.
- **A new leader checked the schedules' timers one row at a time,** and each reading passed over all unsaved rows. That took time in the square of their number, which cost the leader its place, and the next began again. It now reads a page.

## Figures

Three nodes on four cores of a host with a load of 60 to 230, with an 8 ms flush. The bystander is a one-step run, and the figure is its longest wait. These builds held back every timer, and their limit began at 128 unless the row says otherwise.

| | before | with both changes |
|---|---|---|
| 10,000 timers: bystander, ms | 75; 132 | 40; 35 |
| the last timer was late by, ms | 428; 451 | 1,117; 481 |
| 100,000 timers: bystander, ms | 418; 2,924 | 64; 74. With the limit alone, beginning as the home's does: 73 |
| elections | 3; 6 | 0; 0 |
| the last timer was late by, s | 5.1; 5.4 | 5.4; 6.0 |
| 10,000 schedules: seconds for all | 8.9; 13.6 | 1.8. Beginning as the home's does: 1.7; 1.7. With the limit alone: 22; 1.7 |
| bystander, ms | 8,802; 13,022 | 392. Likewise: 116; 138. With the limit alone: 16,192; 198 |
| elections | 8; 16 | 2. Likewise: 0; 0. With the limit alone: 22; 0 |

## What failed

- **Holding back every timer** let workflows that begin with a sleep of 10 ms pile up in an overload. Their starts never met a queue, so none was refused. Only evicted runs wait now, which are those that sleep for about two seconds or more.
  A lasting overload of workflows that begin with such a sleep therefore makes their timers later and later, where it used to get starts refused.
- **A limit that begins at 128** kept the queue short from the first moment, also in front of a slow shard: a p99 of 60 ms in the simulator, against 580. But it changed how 300 sleepers share a small memory, which another test rightly noticed,
  and it would make a thousand timers late on any node. The limit begins where the home's does.

## What is left

The runs that schedules begin are not counted as woken.
