# A test of the fixes for copied machines, moved hosts, short logs and ports

The tester had not written the fixes, and used real processes.

## After a move back, a replaced host's certificate is good again

Security, and lost data. It breaks the promise that a link needs a certificate for that node's `host`. It was a regression, from `Session::check_peer_is` and `Place::certified_names` in `e02c11f1`, which is undone. [Its page](../bugs/replaced-hosts-certificate.md) has both histories.

- The replaced host ousted the one in every file in 3 runs of 3. It was refused in the control, before the fix, and on `6fd6bd7e`.
- `host-between-two-moves.py --second-image`, changed to use TLS, gave 404 for a confirmed checkout in 2 runs of 2. Its control passed.

## What held

Two clusters of three machines, one with TLS, took 73 faults in three minutes: repeated kills, kills of all, pauses and cuts of up to 16 s, `restart`, emptied folders and old images.
Their clients recorded 42,060 answers. Each read the same afterwards, no seat was sold twice, and each confirmed checkout was charged once. No node took itself for a copy, or a sound log for damaged.

## Leads

These come from reading, and none was tried.

- `times_superseded` never falls. A process that has twice stepped down for a copy waits to be dialled, for up to a minute, after every later step-down, whatever its cause.
- A segment that was made without zeros now has the full length, so it is reused with its holes. Flushes into it may be slower, and need room.
- A log on tmpfs that was torn by a kill, and is then copied to a disk, counts as damaged.
- A flush of over 4 MiB that is cut short beyond the segment's usual length is not found by its length.
