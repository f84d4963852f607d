# Incidents, and the console

## The problem

Tried as an engineer on call would, the console showed nothing for five kills in seven, and otherwise 14 rows such as "payment/1, incarnation 14120254932, 0 lost".
An outage of 39 s read as "served again after 17 ms", since the latest recovery was the handback. The cause was that the cluster recorded only the ends of incarnations.
Nothing recorded that a machine had been away.

## Who records an absence

| option | why not, or why |
|---|---|
| The console compares its polls. | It sees nothing while it is closed, and a restart takes about 100 ms, between two polls. |
| Group the recoveries by time, and store nothing new. | A node that leads nothing leaves no recovery. None names a machine, or says when its replicas had caught up. |
| Each node keeps a file of what it saw, and an ingress merges them. | It would work without the coordinator. But a cut-off node accuses everyone, a wiped disk forgets, and the simulator could not run it. |
| **The coordinator, from the statuses that it already gets.** | No new message, and its log makes the record durable. Chosen. |

Only the last was built. It costs one row for each node, one for each incarnation, and a ring of 1,000 absences. An idle cluster logs nothing for it.

## Dating what the coordinator did not see

The outages that matter most take the coordinator with them.

- **A heartbeat in the coordinator's log** would date them, but an idle cluster would then flush for ever, and no copy of a disk would stay current.
- **Asking the survivors when they last heard a coordinator** fails when there are none, and does not say whose fault it was.
- **Chosen: each node says so itself.** A thread notices its own pause, as a late tick. A node touches its `identity` file twice a second, so its next boot knows how long it was down.
  The coordinator takes the latest of that time, its own last status, and the node's last message.

## What was wrong at first

- **Clocks.** A recovery's end was by its new leader's clock, and an absence by the coordinator's. The simulator's clocks differ by a second, and one power cut became two incidents.
  A status now carries its sender's time, and the coordinator moves the ends to its own clock. Two coordinators' clocks may still differ.
- **A paused leader that is never replaced.** With two nodes of three frozen, the line said that 4 shards of 11 had not served. The other seven woke with the leaders that they had had, and so left no recovery.
  With all three frozen it would have said "harmless". Those spans are now worked out from who led at the time.
- **"Did not serve for 314 ms, and all was whole after 270 ms."** An idle shard was last seen at work before its node was last heard. An incident now begins with the earliest of them.
- **"Back after 0 ms", beside "stayed up, but lost the lead".** Under load, one kill made both lines. The node's "last message" was its next boot's first, since its peers still counted it as unreachable.
  Only a message from before the boot counts now, and a stall joins an absence that is within half a second of it. No test had shown this: it was in the first picture for the manual.

## What the new rows shook loose

They moved the simulator's timing, which exposed a rate limit that clock jumps could pass, two [marginal tests](test-changes.md), and a flaw in admission.
For the first 0.4 s of an overload, a home blamed its most popular shard: 5,174 of 91,848 refusals. It compared that shard's present backlog with the least times of its siblings, which were from before the overload.
A sibling's time is now at least half of what its own backlog implies. A third changed nothing. The cost: a slow shard that over half of its siblings' runs also pass is left to its adaptive limit.

## The console

- **A workflow's rate and wait** come from a histogram at each home. Filtering the ingress's requests would not do: an application has routes of its own, and a client need not wait for the end.
  It costs each run one lookup in a small map, which was not measured.
- **Figures go stale by their age.** The old page waited for a request to time out, which took 15 s on a frozen node.
- **One route, `/v1/overview`,** gives all that the verdict rests on, in the words of `status`. With three routes, the page had three ages and a second copy of the rules.
- **Elements are updated in place,** by 40 lines that compare two trees. Replacing them every two seconds takes away the keyboard's focus. A library would need a build step, or a copy in the repository.
