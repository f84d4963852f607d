# On a small node, refusals take more than their share

**Open.** Broken promise.

## How it showed

[The independent check](../promise-check-13.md)'s `overload-alone` runs three nodes on one core. At three times its highest rate it answered 57 to 64% of that rate, where 70% is demanded. `b50c0255` had passed.

## Cause

A thread in debt pauses for 0.1 s at most, and then reads a whole round of 64 KiB. So it can always make some 4,000 refusals a second, whatever [its budget](../gate.md#the-budget-for-refusals).
Three such threads made 9,000 to 11,000, where the budget pays for about 2,500. By the fall in answers, each took about 30 µs.

If a refusal costs a part *r* of a checkout, three times the highest rate leaves (1 − 3*r*) / (1 − *r*) of it, and 70% needs *r* under 0.13. Checkouts have become cheaper and refusals have not, so *r* is now about 0.16.

We had suspected the pause of reads and the floor of the limit for keeping work out. The core was full throughout, so neither did.

## What was tried

[The patch](../repeated-refusals.patch) has an ingress that is over its budget repeat a saturated home's refusals itself, so that the home makes only one in eight. It can also pause later.
Five clusters ran at once, each on one core of a busy host, whose highest rate was 5,700 a second. These are single runs. A *flood* is 21,000 a second for 10 s, from clients that wait 2 s and ask once.
In a *siege* that rate lasts 6 s, and clients ask every second until they are answered.

| | flood: confirmed | unanswered | median ms to a refusal | siege: seconds until all were answered |
|---|--:|--:|--:|--:|
| as it is | 17,400 | 102,600 | 781 | 51 |
| pausing only past a quarter of the cores | 20,900 | 4,900 | 645 | 69 |
| repeating refusals | 17,100 | 123,000 | 862 | 69 |
| both | 21,300 | 35,500 | 858 | 65 |
| repeating, and never pausing | 26,600 | 4 | 15 | 72 |

**None is better at both, so none was taken.** A pause makes refusals cheaper by batching them, and wins the siege. But a connection is read in order, so in a flood what it reads is already stale.
Holding the budget exactly would make that worse. And a refusal at the ingress still costs about 28 µs when it wakes its thread alone, so sparing the way to the home gains less than we guessed.
What is left to try is a short pause, of about 10 ms, that grows only while refused clients are seen to come back.

## Test

`nor_do_they_on_a_node_with_a_third_of_a_core`, in `crates/node/src/overload.rs`. Marked as expected to fail.
