# Rejoining after a restart

**Problem.** A node may come back with an old or an empty disk, and cannot tell. Raft then forgets entries that it
acknowledged, and votes twice.

**First design.** Every acknowledgement and vote carries a boot id, a new id voids the old, and a restarted replica is
trusted after a quorum round that began after its restart and left it out.

**What we built.** The round is a log entry. On a replica's first report the leader appends an empty entry, and the
replica is trusted once that entry is committed and on its own disk. No earlier life can have acknowledged the entry, and
this life does not acknowledge anything. With three or four voters, its commit means that *all* the others still follow
this leader. So the replica holds all that it ever acknowledged, and its old votes are spent. Then no message needs
fencing and no vote needs saving. Boot ids could not have done that alone: they are random, so a late message from an
unseen earlier life looks like a new one.

Catching up runs outside the Raft library, which cannot replicate to a voter without counting it. Treating the replica
as a learner instead would shrink the quorum: with two restarted, the leader would commit alone.

**When too few are trusted**, as after a power loss, the group holds a *ballot*: an election that must be unanimous.
Founding a shard is the same ballot over empty logs, allowed only if the coordinator has never heard of a leader.

**A removed replica leaves a mark.** Without it, two removed (and so empty) replicas and a third with an old disk could
hold a ballot of their own.

## What the argument missed

The argument above was right about the steady path and wrong twice about ballots. Both were found by the model
(`model-checks.md`), not by the simulator:

- A trusted replica could grant a ballot and then stand in a later term, while a restarted voter's late grant completed
  the first. Granting now gives up trust.
- A ballot over an uncommitted removal could leave out the only good witness. The old voter is now removed only after an
  entry has committed under all four.

The simulator found the stalls: a learner that won a ballot, replicas that reported only to their old peers, and an
admission entry trimmed before the replica reached it.

A later sweep found one more (reshaping, seed 765). A voter's log held an uncommitted promotion, so it waited for the
learner, whose log was better and did not. The others waited for that voter. A learner now stands if someone takes it for
a voter, and if it wins it promotes itself.

## Former members

**Problem.** {A, B, C} became {A, B, D} while B was down. Then C was wiped and A got an old disk, and the old three passed
a ballot (seed 5359). The present group had only one bad disk.

Those three disks are exactly those of a shard that never moved. So either a ballot asks someone else, or it is unsafe.

| option | why not |
|---|---|
| Finish a move only once every survivor holds it. | It covers one move. After two, only one of the first three is still a member. And a dead survivor would leave four voters for good. |
| Ask the coordinator only if a voter's disk is empty. | An old disk is as bad, and an empty one stops looking empty once a stale leader has sent it an entry. |
| Heed news of the move if it comes in time, as we did. | It is a race. |

**Chosen: the coordinator keeps a register.** A voter is removed only once the register durably holds its successor, and a
ballot is called only once the register has been read during the lives of all its voters. An answer that was good for the
caller's life alone is not enough: the model refutes that.

The price is that a ballot waits for one flush of the coordinator, and for as long as the coordinator is down. Elections
do not, and an override skips it.

A review found what that price could become. A node that started knew only the coordinator's founders. If those had all been
replaced and switched off, it never found the coordinator, and so its shards never passed a ballot. A node that gets no answer
now asks others at random.

## The coordinator's own former members

**Problem.** It has no register to ask, and we first left that as a limit. But it takes no bad disk in any present group.
Let the coordinator and another shard both leave their founders, and then put blank machines in the founders' places. The
three found a second coordinator, which has heard of no leader and lets the other shard be founded again, empty. Its clients
would find acknowledged work gone. The simulator staged that, and a ballot of former members with old disks.

| option | why not |
|---|---|
| Keep the coordinator's members in another shard. | After a power loss each would wait for the other. |
| Have most nodes save them, and ask most nodes. | Three machines of five can all be behind or bad. And a cluster that has moved from three machines to three others would never restart. |
| Always hear from every node. | Safe, but one node that is dead for good would turn each power loss into an override. |

**Chosen: a canvass.** The caller asks every node for the furthest commit that it knows, during the lives of all the voters,
and does not stand if one is beyond its log. Any disk that knows of a move stops former members.

### Whose silence can be ignored

**Problem.** The first canvass gave the silent 3 s. We wrote that the race could not be closed without waiting for the dead.
A review had the witness come 4 s late, and former members restarted the coordinator.

| option | why, or why not |
|---|---|
| Wait for every node. | Safe, but one dead machine would turn a power loss into an override. |
| Save the move on every node, and hear from most. | It needs a budget of bad disks for the whole cluster, and a cluster that has left half of its machines still never restarts. |
| Hear from all machines but one. | Not enough alone. {A, B, C} becomes {A, B, D} while B sleeps; A and C get old disks, and D is the dead machine. The model finds it in 17 steps. |
| **That, and remove a voter only once all three that stay hold the move.** | Chosen. They are on three machines; one may be silent and one bad, and the third answers. |

Each half had been rejected above, for a gap that the other closes. With three nodes the voters are everyone, and the canvass
adds nothing. Three things came with it:

- If one of those that stay is dead, the move cannot end. After `replace_after` the dead one is removed instead, which is as safe.
  If that would put two voters on one machine, there are four until it returns.
- Two disks that are bad one after the other could both be bad when they answer, as in a ballot. So there are two rounds, and a node
  counts only if it answers both in one life.
- We had forgotten machines that are retired. Three old ones switched off made every power loss wait, and two fault tests said so.
  Ignoring *drained* nodes would not be safe: an old disk does not know that they were undrained since. Only a fact that
  never changes can be read from an old disk. So `decommission` is final, and is an entry in the coordinator's own list of members.

Random runs now give the coordinator's former members any disks, like every other shard's. The model has one move, and so shows
the second half; the canvass itself, which matters from the second move on, has only the argument and the scenarios.

## Noticing a dead leader

A killed process closes its sockets, so followers stand at once, in turn, through a pre-vote that disturbs nobody if only
a link broke. Silence and slowness are now [noticed by node](gray-failure.md).
