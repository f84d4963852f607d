# A stack overflow often ended its process after all, or was forgotten, and no log named the code

**Partly mended.** Crash.

## How it showed

Sixty runs on three homes recursed at one moment, in code that allocates. Three times a node stalled for 3 s and then died of
`SIGABRT`, and stayed dead if nothing restarted it. Some runs cost a second restart. No node ever logged whose fault it was.

## Cause

Three things, in [the watchdog](poisonous-run.md):

- The deepest frames of such code are the allocator's, so that is where the stack often overflows, with its lock held. The watchdog
  needs the allocator to write to the links and to restart, so it waited until the thread gave up and ended the process.
- A verdict lived on only in the node's peers. If they were restarting too, nobody had it.
- Each line of the log got a new thread, and after an overflow the standard library lets none start.

## Fix

The restart is prepared beforehand and allocates nothing, so the signal's handler can make it, after waiting a second for the watchdog. It passes a note to the
next life, in the environment: all the verdicts if the watchdog wrote it, and its own offence if the handler did. The log's thread is started with the watchdog.

## What is left

If the handler restarts the node, the peers have not been told, and the next leader may meet the code too before the first is back (K62). Writing to a link allocates, so to tell them needs a channel of its own that is made ready beforehand.
`an_overflow_inside_the_allocator_takes_one_node_at_most` shows it on real processes, and is expected to fail.

[A trial](../overflow-tells-peers.patch) had the signal's handler encode a new frame on its stack, and write it straight to each idle link. The test then passed eight times of eight. It is not merged:

- It does nothing with TLS, whose library allocates for each record.
- It needs the links' lock, which a thread that waits for the allocator may hold. So the test would pass only by chance.
- The new frame must wait for `RuntimeVersion::V23`, and each peer convicts by itself, so one overflow may count as several strikes.

## Test

In `processes/poison.rs`, the stunt `recurses into the allocator`, and `a_verdict_outlasts_the_restart_that_it_costs_though_no_peer_has_heard_it`.
The story `overflows_on_every_node_at_once_end_no_process_and_are_not_forgotten`.

## Cost

One more idle thread, and 126 KB that are seldom touched. A restarted node has the environment with which it was first started.
