# Counting what a failover lost, and timing it

**Problem.** A report's `actions_lost` went up by one for each orphan. One lost action with three chains gave 3, and three
whose orphans were discarded twice gave 6. `took` ran from when the new leader last heard any leader, or from its own start.
Three stalls of 8 s in the simulator were reported as 0.03, 0.8 and 6.5 s.

## Lost actions

| option | |
|---|---|
| Let each run's home count | The home is often what was lost. |
| Report the set of lost points | A point is a log entry, which holds many actions. |
| Log the sender's action in each record, and report sets | Exact, but it adds bytes to every record, and a set to every report. |
| **Send the count of actions so far with each chain** | Chosen. Each node keeps the highest that it has heard from an incarnation, and the next leader reports how many it found. |

The difference is the loss. It is a maximum, so repeats do no harm. It costs about 4 bytes a message and none in the log.
If all who heard the count have died too, the report says 1. Every simulated run now ends by checking that no report counts more
than was lost (`add-up-lost-actions` is the break).

## The time

A timestamp in the log was the obvious source. But an idle shard logs nothing, and two machines' clocks would be compared.
Instead each replica notes when it was last in touch with a leader that had committed all it held, or was committing more. So
heartbeats from a leader with stalled disks no longer count as service.

A new leader that has restarted saw none of this. The coordinator hears the same note from each leader twice a second, and
times the recovery by its own clock, which makes it up to a second too long. If it has restarted as well, the report gives no
time at all, in place of a wrong one.
