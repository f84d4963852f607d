# A limit on open files that was too low for the layout had all nodes step down, again and again

**Partly mended.** Crash.

## How it showed

With a hard limit of 1,024 and 121 shards, the cluster started well. From 33 s on, all three nodes kept stepping down.

## Cause

Each table holds a file open, and a shard has up to sixteen of each size before they merge. Nothing compared that with the limit.

## Fix

A node refuses to start unless it may open 32 files for each replica that the layout gives it, two for each node and 128 more. The error gives both figures, and says what to change.

That is what a young shard needs. One of many gigabytes needs a file for each 64 MB as well, and a node can be given more replicas while it runs. So `docs/operating/starting.md` asks for much more.

## What is left

A node that runs out of files later still steps down (K60). `a_thread_of_the_applications_own_that_takes_every_file_leaves_the_disk_its_share` shows that on real processes, and is expected to fail.
A process has one table of files, so such a thread takes any that the disk would set free for itself. 
A trial program gave the thread of the outside calls a table of its own, by `unshare(CLONE_FILES)`. Its child then took 506 of 512 files, and the main thread could still open one.
But a `File` that the main thread handed over had another's number there, and the write went to the wrong file without an error. Safe Rust may share a file or a pool between a route and a call, so that is worse than the bug.

A store that closes its idle tables would do for large shards, and has not been tried. A merge unlinks the tables that it replaces at once, so it would first have to wait for their readers.

## Test

`a_limit_on_open_files_that_is_too_low_for_the_shards_stops_the_start`, on real processes.

## Cost

At a hard limit of 1,024, a node with more than 27 replicas no longer starts, though it might have run for some minutes.
