# Whom to refuse

A shard that runs workflows keeps a window of how many may move at once. It shrinks while most chains come back late.
[real-machines.md](real-machines.md#what-broke) tells how "late" came to follow the network. This page is about what one
window for everything cannot see: trouble on a single shard.

## One shard past its limit

On 80 machines the most popular hotel has an eighth of the traffic. Offered 300,000 checkouts a second, its shard's queue grew until
6% of all clients timed out. Offered 600,000, a run of 16 s had not ended after 70. Most chains were still quick, so no window closed.

To bring that about on one host, we pinned the leader of `seat-hold/0` to a core with eleven busy loops, and sent it 10,500 of 30,000 a second:

    skylark up --dir DIR --shards 4 --machines 8 --flush-ms 8
    taskset -pc 31 PID        # of seat-hold-0, after starting the loops on core 31
    skylark load --dir DIR --rate 30000 --hot-share 0.35 --seconds 14 --warm-up 4 --answers-only

| option | that shard's checkouts answered, a second | a refusal takes, p99 | p99 of the others |
|---|--:|--:|--:|
| One window, `58f8ac0` | 45 | 5,149 ms | 268 ms |
| A window for each shard, counting every chain that is bound for it, `e147bc8` | 3,086, 3,759, 3,202, 3,170 | 4 to 5 | 17 |
| The same, leaving out runs that are 0.27 s old, `e717aac` | 2,331, 2,359 | 7 to 10, and some time out | 25 to 28 |
| The same, leaving out runs that are 1.1 s old, `7a0475b` | 2,218, 3,048, 3,135 | 5 to 7 | 17 to 22 |
| **The same, but only for suspects,** `6b95f3e` | 3,451 | 4 | 17 |

One more run of each of the last two is left out, since the lead moved to a node that was not pinned. With one window, a run of 40 s missed 491,000
of 1.2 million, over a tenth of the other shards' among them.

Not built: having the slow shard say that it is slow. Its queue is in sockets and in other nodes' outboxes, where it cannot see how long a message has waited.

## Which shard is it?

The home cannot see which shard on a route was slow either. At first every shard had a window, which went by the majority of the chains through it. The
[independent check](independent-check.md#found) broke that: it flooded the slow shard until nearly all chains passed it. Then the majority was late everywhere,
and 565 of 998 checkouts that did not need that shard were refused.

What marks the slow shard is not that late chains pass it, but that prompt ones do not. So a shard is a *suspect* if its share of the prompt chains is
under a quarter of its share of the slow ones. Only suspects get windows, and their chains no longer count in the overall one. A shard that all chains pass
is never a suspect, and in a general overload none is. Of two suspects on a route, the less prompt is blamed; blaming the older held back a shard that was only on the way.

A suspect's window starts half open. We did that when a staged story began to fail, guessing that suspicion formed too slowly. The story itself
[was at fault](test-changes.md#the-story-of-a-late-shard). The head start stayed, and its own effect under load was never measured.

We thought of going by each shard's quickest chain. But one quick chain would clear a shard whose queue drains for a moment, so we did not build it.

Offered 120,000 a second for 6 s, in turn, the build before all this refused 192,000 and 152,000, and `6b95f3e` 180,000 and 137,000. So it costs nothing in a general overload.

A request does not say where it is bound. So while any shard is closed, the home runs the workflow's code up to its first wait, and throws that away.
It is the same code that a replay runs again. Later chains are not held back, since a workflow that has begun must end.

## One shard that has stopped

The guarantees said that only the workflows that need a stopped shard wait for it. That was true for 25 s. They filled their homes' 50,000 places,
and then everything was refused. No test had kept a shard down for that long at full load. With the three replicas of `seat-hold/0` paused for 45 s, at 30,000 a second:

| | missed, of 1.3 million that did not need it |
|---|--:|
| `58f8ac0` | 546,627 |
| From 25,000 waiting, refuse those bound for a shard that has been silent for 2 s | 263,040 |
| **The same, but for a shard that has been sent 1,000 chains since it last returned one** | 25,953, 27,831, 31,848 |

Nearly all that are left fall in the three seconds after the shard returns, while 75,000 chains are worked off. Until then the others' p99
is about 35 ms instead of 11, and in the worst tenths of a second 300, because the waiting chains are sent again every two seconds, through the shards ahead of the stopped one.

A stopped shard does not get a window like a slow one's. A failover takes a tenth of a second, and those who wait for it should not be refused.

## Wrong guesses

- **That a refusal ends when its cause does.** In two runs of three, one home refused everything until the outage was over. A hiccup had narrowed
  the window of `cart`, which the 25,000 waiting chains also pass. So it was full, nothing new went through, and nothing came back to widen it.
  Two seconds later every shard looked silent. A rule that shuts off its own evidence needs that evidence to age: both now count only recent runs.
  The first staged tests passed all the same, and only the run under load showed it.
- **That stalled runs should take no room here either,** as in the overall window. Then the slow shard's own queue is not seen. That is the third row above.

- **That this had ended the matter.** A second reader showed two more ways in: a pause in the other traffic, and a new leader at the home, which has seen
  no chain come back at all. Now one workflow a second goes through for each combination of stopped shards, and a well shard is cleared by the first that returns.

## What is left

- Each home lets over a hundred chains a second through to a slow shard. With enough homes, that alone overloads it.
- A shard that is slower than the rest by 0.2 s or more, without any queue, is taken for overloaded. Each home then keeps 128 chains under way to it, and refuses the rest.
- A suspect's window closes only past 0.18 s. Until then its chains take room in the overall window, and enough of them can keep others out.
- The scouts wait too, so after some seven hours of one outage the homes are full, and refuse everything.
