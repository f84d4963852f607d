# What the fixes cost

Each [bug's page](bugs.md) has its own cost. This one has what they come to together, at `e36a1ec` against `a0c8ccc`. Nothing was tuned.

## Speed

Skylark at 30,000 a second for 30 s, in its default layout, by `scripts/measure-host --load '--seconds 30'`. The builds ran in turn on one host of 32 cores.

| round | build | processor time lost to neighbours, s | p50 to the gateway, ms | p99, ms | CPU a checkout, ms | memory, MB |
|--:|---|--:|--:|--:|--:|--:|
| 1 | before | 191 | 22.0 | 1.6% refused | 0.503 | 3,990 |
| | after | 198 | 27.3 | 64 | 0.512 | 2,867 |
| 2 | before | 177 | 18.8 | 142 | 0.496 | 3,088 |
| | after | 168 | 20.4 | 62 | 0.533 | 2,867 |
| 3 | before | 59 | 11.7 | 17.1 | 0.564 | 2,512 |
| | after | 81 | 13.2 | 20.7 | 0.574 | 2,739 |

Every answer was right in all six. The host's neighbours took so much that the waits say little, and none of these runs is a quiet one. In each round
the fixes took 2 to 7% more CPU and had a higher median. In the quietest they took 9% more memory. The README's figures are from before the fixes.

## Formats

| what | before | after | so |
|---|--:|--:|---|
| messages between nodes | 18 | 19 | The two builds do not link, and there is no rolling restart from one to the other. |
| the data folder | 10 | 11 | An earlier folder is refused, and left as it is. |
| backups | 9 | 10 | Likewise. |
| `plan.json` | 3 | 4 | Likewise. |

Nothing converts one to the other. A cluster of the earlier build cannot be carried over: let its runs end, and begin a new one.

Clients see booking codes that are eight characters longer, incarnations that begin at a random number of up to 2^35, and the status `in_doubt` for a checkout that was killed.

## Availability

- A shard waits for an operator where it used to guess: after two empty or damaged disks, a diverged replica, or a folder from an earlier life.
- A planned stop lasts as long as its slowest outside call.
- A first start waits for every node, and from a cluster file it takes 1.5 s longer.
- A node refuses to start with too few open files for its layout, and refuses work past a share of its memory.
- Code that keeps its thread for 15 s fails, or is paused.
