# A step that ended its own thread was never blamed

**Mended.** Hang.

## How it showed

By trying to stop a node as a careless application. On nodes of one thread, a handler made the system call that ends the calling thread alone, as foreign code might.
A minute later the cluster had still not taken the run. (`pthread_exit` was safe already, since it ends in an abort.)

## Cause

A main thread that has ended stays as a zombie while the others live. It neither ran nor slept, so [the watchdog](poisonous-run.md) took it for one that waits for a disk, and counted no time.

## Fix

A zombie counts as asleep, as any other thread that has gone already did. The same step now fails by name after two restarts, in 36 s.

## Test

`a_main_thread_that_has_ended_alone_counts_as_asleep`, in `crates/node/src/watchdog/post.rs`. The step itself was staged by hand, for the time that it takes.

## Cost

None.
