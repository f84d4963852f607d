# The checks of a bad link missed their time limits on a crowded host

**Mended.** Broken promise.

## How it showed

`bad-link`, `bad-link-lossy` and `bad-link-six` allow no refusal and no wait of a second. Beside other work, on four cores, each failed.

## Cause

There were three, and the way round the link had no part in any.

| what failed | why |
|---|---|
| Two requests refused, in `bad-link-lossy` and again in `bad-link-six`. | The product's fault: [a conflict that came as a 503](resent-conflict-refused.md). It needs one wait of 274 ms. |
| A few requests kept, just after the last mend. | Too little processor time for the check's audit, which begins a second after that mend, with 2,000 reads at a time, while the link is judged for two. With no link harmed, the last span had a p99 of 331 and 424 ms where the others had 41 to 76, and once failed. |
| Thousands refused or kept. | The cluster had less processor time than its load needs. One such spell began a second after a mend, and 4 s before the next cut. |

The last was measured with a copy of the check that harms no link, and adds up the nodes' time on a core:

| side by side | cores that the nodes got | refused or kept in each of the four spans |
|---|--:|---|
| no link harmed | 0.72 | 0, 0, 0, and 3 in the audit |
| `bad-link` | 0.76 | none |
| no link harmed, more crowded | under 0.4 | 3,522 to 23,859 |
| `bad-link`, likewise | under 0.6 | 11,810 to 31,837 |

## Fix

The conflict is answered. A cluster that cannot do 1,000 checkouts a second must refuse some, so these scenarios still need the two cores each that
the check's script reckons with. The check is as it was: the audit was put off by 2 s for a while, and [that was undone](../test-changes.md#the-audit-after-a-bad-link).

One at a time on three cores, of a host at a load of about 50, all three then passed at the first try, with a p99 of 428 ms at worst.

Beside another cluster on four cores, at a load of 90 and with the audit put off, `bad-link` and `bad-link-lossy` passed. **`bad-link-six` failed, and that was not traced:** two requests took 1.0 s, in a stall of 0.7 s
at every ingress, a second after a mend. The other cluster was slow in that span too, which points to the host. But a follower that catches up after a mend adds up to 45% to the
nodes' work for half a second, although it is [paced](../catching-up.md), and the record cannot show what part that had.

## Test

Those three scenarios, and the test of the conflict.

## Cost

None.
