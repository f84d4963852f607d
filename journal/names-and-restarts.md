# Names, readiness and restarts

Tried as pods, a machine could not return at a new address under TLS, one name that did not resolve stopped every start, and names were read only once.
Behind a default nginx, a rolling restart gave 6 s of 502s. `/readyz` was 200 before a node had caught up, so a StatefulSet stopped the next pod too soon.

## A machine is its name

| question | options | choice |
|---|---|---|
| Who resolves? | `up`, which rewrites the plan; or each node | The node, whenever a dial fails. A node may run with no `up`, and only it knows that a link is down. Each lookup has its own thread. |
| What is a certificate checked against? | The name or the address; or the name alone | The name. Addresses pass from pod to pod, so an old certificate would let one machine link as another. |
| Where is the name stored? | A new field in the frozen layout; or after the machine's name | After it, behind a slash, which no name has. Old backups keep their checksums. |
| Which machines share a host's ports? | Those with one address; or with one `host` text | The text. With a stale name, two machines would otherwise work out different ports. |

A former host is still told from a new one by its address, which is what keeps one node from having two votes. A pod that listens on 0.0.0.0 has no address to claim,
and its name may give the last pod's. So `up` waits until its name resolves to an address that it can bind. Peers cannot dial it before then anyway.

## A restart closes no port

| option | verdict |
|---|---|
| Wait 11 s between machines | It fits one balancer's default, costs 80 machines a quarter of an hour, and still resets the connections in the backlog. |
| `/readyz` fails for a while | Needed for pods, but nginx's free edition does not ask. |
| **The listening socket survives the `exec`** | Connections wait in the backlog for the new process. |

The new process finds the socket by its address among the descriptors that it has inherited, so no variable names it. A connection that was accepted just before the close gets 250 ms to send its first request.
A stop cannot keep the port, so there the notice must do. It overlaps the handover. A whole local cluster stops with none, since a balancer would have nowhere to go.

## Ready

A node is ready once every shard of its own counts it as caught up, and that is not asked again. Asking always would let one slow disk take a good ingress away.
A shard with no leader holds readiness back for only 30 s. Without that limit, one halted shard and a rolling restart would leave no ingress. The price is that a StatefulSet goes on past such a shard.

## The chart

One StatefulSet for each zone is the usual way to pin pods, but their rolling updates run at the same time, and a disruption budget does not govern those. So there is one, and claims with a zone's storage class pin the pods.
The chart reads the cluster file and generates no secret: Helm's random functions give a new one on each render under tools that do not install.
