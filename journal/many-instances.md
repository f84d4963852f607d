# Hundreds of instances

Figures are from single runs of 400 instances on one host of 32 cores, unless they say otherwise.

## Why it was always `checkout/21`

On crowded hosts that shard changed leader with no fault. We suspected its ports, or the set-up of the inventory. The shard
had nothing to do with it. The load generator asked each ingress in turn for `/v1/cluster`, and the same number of requests
always came before, so the first question under load always fell on ingress 21. On a host crowded enough, others followed.

An ingress's first such question cost its event loop 122 to 128 ms of CPU, and later ones 8. It dialled 402 nodes in one turn,
and each new link carried all 401 standings each way. Given a third of a core, that is an election timeout without a heartbeat.
The same exchange took the node from 24 MB to 55, which was the idle node over its limit.

Now the standings are not sent (below), questions to every node leave eight to a turn, and the generator keeps to one ingress.
The first question costs 32 to 48 ms, over fifty turns or more. The run that had shown thirteen shards changing leader, 21 first,
showed none at a higher load average.

## Memory

That left the largest idle node at 39 MB, mostly the unused ends of huge pages: with none, such an ingress had 18. A node on a
host without spare cores now stays on small pages until it turns busy, and the largest has 26 MB. In three runs in turn, the
p99.9 was 11.0 without huge pages, 15.7 with them, and 11.3 without.

## What grew with the cluster

The simulator counts each node's work, at a fixed rate for each instance. Bytes for a node and a second:

| | starting, 40 | starting, 400 | loaded, 40 | loaded, 400 | loaded, 4,000 |
|---|--:|--:|--:|--:|--:|
| before | 2,927 | 23,531 | 67,590 | 133,586 | not run |
| after | 1,868 | 2,038 | 67,246 | 73,649 | 79,596 |

- **News.** A node told each peer every standing that it knew, so each new link cost as much as the cluster was large. Now a
  first leader in its founder's place is no news. The coordinator's replies bring each node what changed since its bookmark, and
  a node passes on only what it heard elsewhere, until two more replies have come. While the coordinator is down no reply comes,
  so news spreads as it always did. Each status also repeats its sender's own standings, so a lost one is made good.
- **Hearsay** named every shard in every answer. Now the question names the shards of at most 64 actions. Among 400 listeners any
  one hears from a given shard only every five seconds, so an action that is a second old asks its own listener, which must know.
  Asking that one from the start would cost two messages for nearly every step; we did not build it.
- **Floors** were asked for after 2 s, which at 4,000 instances is less than the time between two chains from one home. The wait
  now grows with the number of homes, unless memories pile up. That took a node there from 1,298 messages a second to 1,256,
  and from 1,499 to 1,407 through a failure.

## Links

| option | verdict |
|---|---|
| A relay on each machine | Not built at first: it adds two hops, and links still follow the number of machines. Later built as [trunks](packets.md). |
| Close the least used link | Not built. Traffic is spread evenly over the peers, so most messages would wait for a handshake. |
| Two hops on a grid, past a limit | Built. Links grow with the square root. [scaling-by-process.md](scaling-by-process.md#connections) has its cost. |

With everything relayed, payment had 33 links instead of 293, for 14% more CPU and 0.8 ms of p99. On real machines a hop took over
a millisecond, and a charge waits for eleven. An idle link costs next to nothing. So the default limit, 512, is one that 400
instances never reach.

- **Both ends count.** A limit on dialling alone leaves a hot shard dialled by everyone, so a full node says so. At first the
  refused link was left to fall idle, and payment still had 290 links under a limit of 128. Now the sender hangs up, and it has 149.
- **Silence must be the node's own.** Replicas, and the questions behind `/v1/cluster`, are never relayed. The coordinator's nodes
  never relay, so that pausing them still delays nobody.
- **A relay can fail.** A paused one keeps its sockets open, so a quiet relay is probed, and given up after 200 ms for the other
  corner, and then for a direct link. Until then it loses messages of shards that it has no part in, and they wait for a resend.
  One that cannot reach the far end gives the message back.
- **Order.** News and the chains behind it take the same way. Only a change of way can reorder them, which costs a wait at worst:
  the simulator loses and reorders news too.
