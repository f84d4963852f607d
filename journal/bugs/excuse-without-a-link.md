# Under load, slow code lost its excuse after two seconds, and was begun on one node after another

**Mended.** Hang.

## How it showed

By following up [a test that failed](unsteady-lobby-tests.md) when nobody read its link. On nodes of one thread, a workflow slept for 7 s while sixteen clients
started others with inputs of 60 KB. With the kernel's receive buffers held to 128 KiB it was begun two to eight times in each of six trials, on up to all three nodes, and took
up to 39 s. With the usual buffers it was begun again in two trials of six.

## Cause

A main thread that is in slow code reads no links. Its peers fill them, and after 2 s the kernel gives those links up. The peers dial again and the lobby
shakes hands, but only the main thread took a link from the lobby. So the watchdog had none for [its excuses](slow-step.md), and the leader was voted out.
It had none for [a verdict](poisonous-run.md) either.

## Fix

Before it speaks, the watchdog takes in the links that peers have dialled, by the same checks. What came with them waits for the main thread. It still dials nobody
and reads nothing, so a node that is stuck takes no more memory than before.

In six trials with the small buffers and six with the usual ones, the workflow was then begun once, and took 7 s.

## Test

`a_node_that_has_stopped_reading_can_still_speak…`, in `crates/node/src/links/tests`.

## Cost

None.
