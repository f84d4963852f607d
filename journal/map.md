# A map over many items

**The problem.** A `gather` of 10,000 steps did 9,999 and then failed on the limit of a run's chains. As 20 children it took 35 to 59 s, and live orders went from 0.09 s to 14 s.

## The options

| for | option | verdict |
|---|---|---|
| fitting in journals | Lift the limits for a map | Every rollback replays a whole journal, and every checkpoint saves it. |
| | One run with a sliding window, which continues | `continue_as` waits for the steps under way and cancels children, so one slow item stops all the others. |
| | A few lanes, each with a window | Sixteen stuck items stop the map, whatever its concurrency. |
| | **Up to 1,000 parts, each a child that does its items in turn** | Chosen. The bound on parts is the bound on items. A stuck item holds up its part alone, and rollback, splits, kills and forks need no new rule. |
| carrying 100,000 ids | A built-in child that has them all | A child's input has 1 MiB, and 100,000 UUIDs have 3.9 MB. |
| | **The parent's engine divides them** | Chosen. A worker's decision may have 16 MiB. |
| the parts' homes | The step's service | Built first. The simulator found that such a service may have no homes, so listings and the retention passed its runs by. |
| | **The parent's service** | Chosen. |
| a deploy that changes the concurrency | Ask for a patch | It is the first thing that an operator wants to change. So linked code journals its settings, as a worker's decision does. |
| a low priority | Admission's permits | Its limit settles where runs queue for 300 ms, which is far past twice a live run's p99. |
| | A flush between two items | It bounds the rate only by the concurrency, and slows a small map for nothing. |
| | Delay-based, as LEDBAT is | Not built. An effect's trip has a flush and an external system in it, so it shows no queue of a millisecond. |
| | **A token bucket at each home** | Chosen. It is a fixed share, so a map does not use an idle cluster fully, and cannot see a worker that is nearly full already. |

## What each change gained

`sdks/python/bench/batches.py`: 100,000 handler steps beside 500 live runs a second, with an 8 ms flush. Three nodes, the load and any worker shared two cores of a host with a load of about 100, and the build had no LTO.
One run each. The p99 of live runs, in milliseconds:

| linked, one shard | no map | 50 at once | 1,000 at once |
|---|--:|--:|--:|
| A bucket on results | 13.4; 14.2 | 43 | 352 |
| Starts go after results, and have a bucket of their own | 13.6; 14.3 | 19.8 | 230 |
| The parent pauses between its first parts | 10.4; 12.2 | 25.2 | 33 |

The first guess at the 43 ms was the parsing of each part's input for twins, which a map never does. The parts went in lockstep, so fifty began and ended together.
What was left at 1,000 was one stall of 490 ms, as the parent asked for all its parts in one action.
The last change does little at 50, so 19.8 and 25.2 are mostly this host's noise. The aim was twice the usual p99, which one of the two met.

| one Python worker, three shards | no map | 50 at once | 1,000 at once | the map takes |
|---|--:|--:|--:|--:|
| 4,000 items a second on each shard | 23.8; 28.2 | 242 | 457 | 11 s |
| 1,000 if the step is in a worker, and the parent's pauses | 23.7; 21.2 | 142 | 210 | 36 s |

**This misses the aim.** Leaving out the first two seconds, in which the worker writes its 100,000 items, the last row has 70 and 200. Where that comes from was not measured.
One guess is the two cores, and another that each checkpoint saves the parent's decision of some megabytes.
