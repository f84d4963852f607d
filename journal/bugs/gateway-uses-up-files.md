# A slow gateway used up the nodes' open files, and the cluster stayed down after it was mended

**Mended.** Hang.

## How it showed

With a limit of 4,096 files and a gateway that took 2 s, two nodes stepped down over and over for want of files. A minute after the
gateway was mended, each still held 4,052 connections to it.

## Cause

Nothing tied outside calls to the limit. And Skylark closed idle connections only when it made a call, which a node that is down never does.

## Fix

The node shares its files out, whatever the application. Clients and calls each count for one, and together get seven eighths. Calls get half
at most, in equal parts for each effect. A call that waits for its turn has not begun, so its time limit has not either.

Counting is not enough, since an outside may keep a pool, use several files, or leak. So no call begins while the lowest free descriptor is in
the top eighth, and no client is let in from a little below that. The log says why. Skylark also closes idle connections from a timer.
Once the top eighth is in use, the files are counted as well: otherwise each client that left made a gap, through which one more call leaked eight.

Code that opens files in a task of its own, with no call to wait for, is beyond this: a process has one table of files. Lending the disk a
reserve at each opening was rejected, since the store's library opens files deep inside operations that cannot be tried again.

## Test

`processes/files.rs`, and `an_idle_connection_is_closed_though_no_other_call_is_made` in Skylark's `gateway.rs`.

## Cost

Two system calls for each outside call and each connection. Under a limit below 32,768, fewer charges are under way at once.
