# A step that took much memory failed as the cause of a kill, when only links had been lost

**Mended.** Broken promise.

## How it showed

By attacking [the wills](poisonous-run.md). A sound step took 128 MiB, and its node's connections were ended twice, as a firewall might. The step then failed with
"was taking ever more memory when its process was killed". No process had ended.

## Cause

Peers carry out a will when they lose their link. They cannot wait to be sure, since one of them is about to run the same code.

## Fix

Verdicts reach every node. One that finds a will of its own among them has plainly not died, and releases that code. A release does not count as the first of two kills.

Waiting for a closed port was the other idea. But a container's address goes with its process, so a real death would never have counted.

## Test

`a_step_that_takes_much_memory_is_not_blamed_for_links_that_are_lost`, in `processes/poison.rs`.

## Cost

Greedy code that an operator resumes costs two more kills, where it cost one. A node that stays cut off can take nothing back, and counts as killed.
