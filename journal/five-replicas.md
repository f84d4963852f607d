# Five replicas

**Problem.** Three replicas stop if two machines fail at once, or if one never returns from a power cut. [No rule can mend that](bugs/second-restart-waits.md) while a disk may be old.
[The models](suspending-a-voter.md#five-replicas) had shown that five can commit on three and recover with four. But every other argument had been made for three.

## One number

A recovery election is sound if those whom it asks share two replicas with every quorum that can have been in force, since one of the two may be a bad disk. So it may *skip* none of three replicas, and one of five.
That holds in each state, because the members before the newest change may still be in force:

| newest members | may be in force instead | asked | shared with a quorum, at least |
|---|---|---|---|
| five | five, four and a suspended one, or six | 4 of 5 | 2 |
| four, with the suspension not yet recorded | five | 4 of 5 | 2 |
| four, recorded | four | 3 of 4 | 2 |
| six, during a move | five | 5 of 6 | 2 |

| where the count could come from | verdict |
|---|---|
| A field of `Members` | It is a stored record. |
| The layout | Every use of `Members` would need the layout and the shard. |
| **The members' own shape** | Chosen. An even number of voters is a suspension if the learner's place is taken, and a move if it is empty. The constant `QUORUMS` went. |

## What else assumed three

- **The pledge** named all the recovery voters. The request now says whom it skips, and those who grant it refuse that one their votes until its log has the new term. Without that the model loses a commit.
  So a caller cannot ask five and take the first four answers. It asks all who report, but for [one whose disk hangs](#a-hung-disk).
- **A bootstrap** skips nobody. All its disks look empty, so the count of bad disks says nothing.
- **Known bad disks** halted a shard if they were a quorum. Now the skipped replica counts with them. Two empty disks of five are no reason to halt if the other three answer.
- **Whether a call was made.** A leader calls only after a commit, which takes two of its four followers. So three denials are enough, where all were needed. Otherwise every open call would be closed
  after the loss of two machines. It is the same count as above, with the leader in place of the bad disk, and every model of five checks it.
- **The register** is read during the boots of the four who vote. Nothing changed.
- **The barrier** waits for commits, and counts no replicas. The simulator's checker did count two disks, and now counts a majority.
- **A new host** gets its vote from three of four others, so the fourth may still hear the old host. But a claim travels ahead of every message. Whatever that replica hears from the old host could have been sent before the new one started.
- **A leader that waits for restarted voters** stepped down only if they alone blocked its quorum. With a fourth voter dead it would have waited out Raft's check of its quorum, over a second. It now counts a silent voter that the election can skip.
- **A diverged replica** is remembered by having to be asked again. Five can skip it, so they forget it if they all restart while it is down, until it returns. That takes three bad disks, or two and a missing replica. [It was mended later.](bugs/five-forget-a-diverged-replica.md)

### The coordinator's probe

A voter left only once all who stay knew of the move. Asking that of all five would allow three silent machines, but no move could end with one of them dead. And a suspended replica's replacement is known
to only four: a quorum of three, and the newcomer. So the rule is four of five, and the probe does without two machines.

For zones, "no two replicas share one" became "no zone holds a majority". The probe asks how many replicas the silent nodes could hold at most, and goes on if that is a minority.
That one function replaced the numbering of zones as failure domains.

The price of giving five to every new cluster that has room is that it can never shrink below five domains. Shrinking the coordinator is no way out: former members that still think of five would do without two machines,
and only three would know of the move. So there is a flag.

### A hung disk

A replica whose disk hangs goes on reporting, so every election asked it and waited. The models let a caller skip any one voter, whatever that one is doing. So the choice bears only on time, and they needed no change.

| option | verdict |
|---|---|
| Skip whoever did not grant the last election | It fails if the hung replica has the best log: it is then the caller, and nobody is asked. |
| A hung replica stops reporting | Its reports tell of commits that the others may lack, and a slow disk may be needed. |
| **Its report says that it hangs** | Chosen. It counts as silent, and does not stand, but only if the election can do without it. Disks that are all slow are therefore all asked. |

The measure is the one by which a leader steps down for its own disk: 3.3 s, and twice what the flush before took. A leader gets no reports from a hung follower that may vote.
So it counts one as silent if an entry that restarted voters wait for has gone unacknowledged for 10 s, and then steps down as it would for a dead one.

### Overrides

Any three of five must do, even if one of them is suspended. That one then stands in for one missing voter until its reinstatement has committed. A plain majority of five would not do: it could commit without either voter that took part.
We guessed that the two missing voters together count as the one bad disk, as the missing half of a pair does. The model lost a commit in 11 steps, when one of them acknowledged the winner's first entry and then lost its disk. Each counts as a bad disk until it has heard.

It also showed that an override with a bad disk among its three can lose an entry that commits just *after* the replicas were looked at, on that disk's earlier acknowledgement. The promise was always for sound disks.

## The models

Replicas 0 to 3 are alike in every configuration, so the search now sorts them. That made room for every choice of whom to skip, for a sixth replica, and for three terms in CI.

| | states | |
|---|--:|---|
| five; four and a suspended one, in three terms | 0.6; 1.0 million | holds. With two choices of whom to skip and no symmetry, these had 4.9 and 9.8 million. |
| the same in two terms, with any restarts (long) | 2.5; 3.6 million | holds |
| suspending; reinstating; replacing the suspended one | 1.0; 0.1; 2.5 million | holds |
| removing one of six; with joint quorums (long) | 2.8; 3.0 million | holds |
| an override by two voters and the suspended replica (long) | 4.8 million | holds |
| a whole move with two bad disks, one a former member's: with the register; with four who stay holding it (long) | 6.8; 4.2 million | holds, narrowed to faults after the removal. Unnarrowed, neither ended in five minutes. |
| two skipped; two followers unasked; no pledge; no register; three who stay | | **each breaks a promise** |

The probe itself has only its argument and its scenarios. It matters from the second move on, which needs seven replicas.

## What the simulator found

- **A leader that could not commit always had the longest log.** It appended an entry to admit a restarted voter, and stepped down before sending it, since it took a voter behind a cut link for silent. The one voter that reached a quorum never caught up. A voter that is heard by a relay is not silent.
- **A voter with a hung disk spoilt every election.** With the best log it won each pre-vote and raised its term, but its requests for votes waited for the disk. Its refusals then carried a term that nobody else knew. Among three that does not matter, since it is needed anyway.
  A candidate now asks at once, and counts the votes once its own disk has caught up. If it crashes first they are void, since they name its boot. The model lets such a candidate have claimed any log.

## The race that needs five voters

etcd's `async_storage_writes_append_aba_race`: an entry is queued for the disk, replaced by a second leader's, and put back by a third leader. The first flush then ends, and the library takes the entry for saved, although the second flush will undo it.

A voter never gets that far here. The third leader goes back only on a rejection, and that waits for the earlier flushes. **A replica that is catching up does,** since its reports wait for nothing, and `scenarios/five_replicas.rs` has all three writes in flight.
It lost nothing, because acknowledgements wait for the number of a flush. But the index that counted as flushed was false for a moment, so replacing entries now also cuts back what the flushes in flight will claim.

## The question for real machines

**Does it hold when a site's power is really cut?** On one host a killed process closes its sockets, a frozen one keeps its page cache, and no disk loses a write. Nine machines in three sites would show what only a real cut can:
silence with no reset, unsynced writes lost on three disks at once, and a cold boot. The smallest test is five replicas on nine machines, with one more for the load. Cut one site, reboot a machine of another 10 s later,
and then cut all three and leave one machine off. `tools/independent` judges it from outside.

**Nothing was lost, and the surviving zones went on serving.** Build `e897bacf` ran on nine virtual machines of four cores, with TLS, a leader zone, 31 shards and 3,000 checkouts a second. Their round trip was about 2 ms. A cut dropped unsynced writes and closed no connection,
and the lost site was silent. But a machine's kernel did not boot again.

| fault | waiting at the next samples, 5 s apart; about 250 with no fault |
|---|---|
| The leader zone loses its power, for 50 s | 339, 285 |
| 12 s in, so does a machine of the zone that now leads, for 1 s | 1,227, 236 |
| All nine lose it, and 7 s later eight start | 12,214, 19,949, 3,032, 242 |

No rule was broken, in 548,708 checkouts. 39 payments were closed. Of the checkouts from a fault's first second, the slowest ended 3.2 s into it. The samples are too coarse to show whether each shard served within 2 s.

**The first of the two runs failed,** with 1,499 checkouts that outlasted the zone's 49 s. It lost nothing either. Its clients used all nine ingresses. They wait 30 s at a silent one and then try the next, which for two ninths of them
was in the same zone. That predicts 1,520. So the second run's clients used only the six ingresses of the other zones, as they would behind a load balancer, with the same faults and rules.
We had not kept the first run's node logs, so its cause is inferred from that count and from the second run.
An independent reading agreed that the first test was wrong, but found the second less strict: none of its clients had a request at an ingress that went silent.
So the two runs show safety with all nine ingresses, and service only for clients of the surviving zones.
