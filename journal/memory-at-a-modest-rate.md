# Memory under a steady, modest load

At 30,000 checkouts a second, a cluster's memory rose from 2.0 to 2.5 GB in ten minutes ([K58](finds/known.md)). To look for a leak, Skylark's default layout was offered 2,500 a second for 25 minutes, in the `ci` profile on a busy host. These are the anonymous resident MiB of its three nodes, in one run:

| minute | | | |
|--:|--:|--:|--:|
| 1 | 491 | 451 | 452 |
| 5 | 621 | 550 | 552 |
| 10 | 653 | 647 | 648 |
| 13 | 749 | 743 | 712 |
| 17 | 757 | 753 | 719 |
| 25 | 757 | 754 | 719 |

Memory rose mostly in the allocator's chunks of 32 MiB, which a busy node never gives back, and was level for the last eight minutes.

That rules out only a large leak. The rise at the peak was about nine bytes for each checkout and node, which eight minutes here would hide in one chunk. The store's Bloom filters grow at about that rate until they have a sixteenth of the node's memory, and are the likely cause. That was not measured.
