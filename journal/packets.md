# When packets run out

Pushed until they refused work, 10 machines answered 68,700 checkouts a second and 80 answered 113,000: a fifth of what growing
in step would give. The machines' cores were half idle, and the threads of their tunnels were not. Among 5 shards of each service a
checkout took 4 writes, and among 40 it took 14. A node's messages share a write only if they are for the same peer in the same
turn, and with eight times the peers they seldom are. The queue then builds in the network, where nothing can be joined any more.

## Options

| option | verdict |
|---|---|
| Fewer shards on the same machines | It is the [sizing guide](../docs/reference/scaling.md#sizing)'s advice, but the job asks for 400 instances. |
| Relays on [the grid](many-instances.md#links) | Not tried for this. A machine would have 190 links instead of 280, and each message would cross the network twice. |
| Nagle's algorithm | Not built. It holds a link for a round trip, so the network would have to be 50 ms slow before 280 links fitted. |
| [Pacing entries](pace.md) | Built and removed. |
| A **write budget** for each node | Built. Past it, peers wait their turn, and all that has gathered for one leaves in one write. |
| **Trunks:** one link for each two machines | Built. 79 links a machine instead of 280, busy both ways, so acknowledgements ride along. |

They are meant to work together. A budget alone makes each hop wait for a turn among all of a node's peers. Trunks alone leave
batching to chance. We had once turned down a relay on each machine, as a process that the whole machine would depend on. Here each node
is the porter for a fifth of the other machines, and a silent one is gone around as a silent relay is.

The budget is a number that the operator sets. We did not build one that follows the round trip: on these machines that swings
threefold with the hosts' other work, and every swing would have cost latency for nothing.

## What they gave

Checkouts answered a second, in thousands, with 11,000 offered for each machine. Single runs of 4 s, at `b500ae3` or within a few commits
of it, with even traffic, a generator for each checkout shard, and answers checked but not the books. In brackets, writes to other
machines for each checkout.

| machines | neither | budget of 1,000 | trunks | trunks, and a budget of 1,000 or 700 |
|--:|--:|--:|--:|--:|
| 10 | 87 (1.3) | 96 (0.7) | | 88 (0.7) |
| 20 | 165 (2.4) | 165 (0.9) | 165 (1.4) | 169 (0.7) |

**At these sizes they gave nothing.** They cut the writes as meant, and the bare relay's eleven hops fell from 61 ms to about 40. But
packets are not yet the limit: the slowest machine is. Every chain passes eight machines, so it meets that one's queue often, and
that machine's own shard refuses half of its work. So both are off by default.

With 80 machines' 400 instances on 10, the tunnels' threads are over 90% busy. The best of three
rates was 8,200 a second with neither, 14,700 with a budget of 500, 16,500 with trunks and 16,200 with both. There each trunk carries eight times
its share of nodes, which batches by itself. We kept the budget on the reasoning that on 80 it would not.

## On 80 machines

Runs of 4 s, in thousands a second. The first three rows are of `985482e`, and the rest of that build with some limits changed.

| settings | offered | answered | the worst served of 40 generators, against the best |
|---|--:|--:|--:|
| neither | 200, 500 | 154, 191 | 11%, 5% |
| trunks, and a budget of 1,500 | 300, 600 | 292, 466 | 31%, 4% |
| trunks, and a budget of 700 | 600, 880 | 427, 430 | 4%, 3% |
| trunks and 1,200; late after 0.5 s, with windows and the waits to ask and send again to match | 880 | 717 | 43% |
| the same, and speculation bounded at 100 ms | 600, 880 | 584, 732 | 56%, 55% |
| the same without a budget | 880 | 389 | 7% |

At 466 the machines were still 40% idle, and the median chain took just the 0.2 s after which it counted as late. A shard on a machine that was a little slower
saw every chain late, and shrank its window to nothing. Held messages only pay when many are under way, so **the limit on waiting was the limit on throughput.**

So a node with a budget now takes all those limits three times over (`Settings::stretch`), in place of a special case in admission. The price is that a lost message is sent again
after 0.77 s, not 0.27. In the fault runs that did not show, since a change of leader sends chains again at once. The longer bound on speculation gave
2%, and stays out. Runs of 12 s of the result gave 721 and 612; we do not know why the second was lower.

Both settings stay off by default. At 30,000 a second they add 4 ms to the p50 and a quarter to the CPU, and that rate is the main job. Turning them on only under load
would serve both, but a pair of nodes would then change ways often, and each change may reorder or lose messages. We did not build it.

## Wrong guesses

- **That the generators were innocent.** The 113,000 came from 8 of them, each also a gateway with a packet each way for every charge.
  With 5 instead of 2, the 10 machines went from 68,700 to 87,000, though traffic was also more even.
- **That the bound on speculation was the brake.** At the limit, an entry takes about as long to commit as the 25 ms after which a leader
  stops taking work. With 100 ms instead, 20 machines fell from 178,000 to 136,000. The pauses had been making batches. With trunks
  and a budget to do that, they rose from 172,000 to 189,000. We left it, since a longer bound also widens each rollback.
- **That a budget needs no other change.** Its waits made chains look late, so admission refused work that would have fitted. We first
  gave such chains the longest allowance, and 80 machines showed that even that was too short.
- **That only replication must skip the budget.** With 400 nodes the questions behind `/v1/cluster` missed their deadline, and `up`
  never saw the cluster ready. A late probe would likewise make a healthy porter look dead.

## Sharing writes with no setting

The budget went when a machine came to have one node, and 80 machines fell to 162,000 a second. We had feared that a budget which follows the round trip would cost latency at every swing.
So the new one ignores the first 3 ms of queueing, and can never hold a node under about 6,700 writes a second. Each link has its own, from the probes that it carries anyway, so a slow machine's peers spare it too.

We tried it with twelve nodes on seven cores, in a network namespace where each could send 3,500 packets a second. The limit on the gap was raised to what 80 nodes have. Runs of 4 s at 3,000 checkouts a second, in turns:

| | p50 / p99, ms | writes a checkout |
|---|---|---|
| without | 117 / 172; 239 / 900 | 15.5; 18.5 |
| with | 58 / 83; 62 / 84 | 12.5; 12.6 |

The gap is proportional to the queue. One that grew until the queue had gone would run to its limit whenever the delay is a peer's long turns. In the first trial probes waited for the gap too, which could then have kept itself open.
