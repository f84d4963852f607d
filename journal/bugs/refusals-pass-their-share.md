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

### A short pause, and stale starts

[A second patch](../stale-starts.patch) has two more ideas, and neither was taken.

**A thread in debt sleeps until 10 ms after it last woke.** That was tried alone, and with a budget that is four times as large before the long pauses begin.
Eight clusters ran at once, each on one core of a host of 32, under this check's clients at 17,100 and 8,550 a second. That was probably far more than three times what a core could then take. Goodput is a share of 5,700, in three runs.

| | flood | siege | seconds until the siege's backlog had gone |
|---|---|---|---|
| as it is | 8; 31; 18% | 38; 60; 49% | 32; 16; 24 |
| the short pause | 5; 34; 22% | 43; 67; 50% | 19; 13; 22 |
| that, and the larger budget | 4; 47; 26% | 39; 55; 53% | 35; 16; 20 |
| that, and almost no long pauses | 7; 39; 21% | 37; 50; 47% | 27; 18; 24 |

The small gain did not repeat. Under `skylark load`, in four pairs at 7,500 and 17,000 a second, the third row charged 4 to 12% fewer cards than the first.
An overloaded thread has large batches already: it wakes about once for twenty requests. **A refusal takes 20 µs on its thread even then,** and two fifths of that are in `h2` and its crates.

**A start that has lain in its socket for a second is refused at the ingress,** while homes refuse fresh ones. At 21,000 a second half of all charges were for clients that had left, so this should have doubled the goodput. It gave 19 and 31%, against 22%.
Probably too few connections stay fresh to fill the homes. It would also refuse the repeats of runs that exist, which [the guarantees](../../docs/concepts/guarantees.md) rule out.

The unchanged build passed the whole scenario once on a busy host, with exactly the 70% that its flood demands. A shortened flood collapses to a quarter, with any of these settings, when the check's own clients are short of CPU.
A siege is worse on several small nodes. In `tools/scripts/measure-faults retry-storm`, six nodes on four cores had three times their highest rate for 10 s, from clients that retry every second. Answers fell to 37% of that rate and stayed there. That is one run, and it was not profiled.
What would mend the flood is a refusal for half the price, which means one that is made before the body is read and the home is asked. That too would refuse repeats.

## Test

`nor_do_they_on_a_node_with_a_third_of_a_core`, in `crates/node/src/overload.rs`. Marked as expected to fail.
