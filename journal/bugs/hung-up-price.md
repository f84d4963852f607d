# With quick disks, a price change whose client had hung up undid a later one

**Mended.** Wrong answer.

## How it showed

A change with no key went to a frozen machine, and its client hung up. Another price was confirmed through a second machine. When the first woke, the
old price came back: 12 times in 90, with `--flush-ms 0` on crowded cores. With a flush of 8 ms it did not show. With the HTTP threads
starved, as in the story, it showed 44 times in 48.

## Cause

[The earlier fix](stale-price.md) takes a turn first, and relied on the request being dropped before that turn is back. That was a race. A thread
learns of a hang-up only when it asks the system about its sockets, and a flush can be quicker than a thread that is waiting for a core.

## Fix

Between the turn and the change, the route calls `look_for_a_hang_up`, as [an order does](hung-up-order-acts.md) between its aim and its act. So a change is sent only if
its client's connection was open after the turn was taken. A hang-up that never arrives still needs an `Idempotency-Key`.

## Test

The story `nor_does_it_on_a_crowded_machine_with_quick_disks`. The look itself has `nor_if_the_aim_comes_before_its_thread_has_heard_of_the_hang_up` in `crates/node`.

## Cost

A change of stock takes one or two milliseconds more. Checkouts do not.
