# Suspending a voter

**Problem.** With one machine down, one restart of another stopped every shard that the two share, until an operator came. A restarted disk may be an
old one, so a recovery election asks all three replicas. [We had proved](bugs/second-restart-waits.md) that three replicas can do no better.
The proof needs B and C to commit behind A's back. It says nothing of a group that has first agreed that C has no vote.

## The rule

Let C be silent for 5 s. The leader appends three entries, each once the one before has committed:

| entry | voters | a recovery election asks | what holding it proves |
|---|---|---|---|
| the change | A, B | A, B, C | nothing: it may never commit |
| an empty confirmation | A, B | A, B, C | the change has committed |
| the record | A, B | A, B | both A and B have held the confirmation |

C regains its vote by one entry, which both commit. Nothing is added to the path of a commit, which needed both A and B anyway.

## The argument

With `n` voters, commits by `w` and `b` bad disks, any `n - w + b + 1` voters include a good disk with every commit, and one that knows the last term
that had a leader. For the pair that is both. So it is enough to show that, if the best log of A and B ends with the record, nothing later was committed or elected except by both.

1. The record was appended after the confirmation had committed under the pair. So A and B have each held the confirmation, and the commit of the change with it.
2. A replica that knows of that commit counts no vote or acknowledgement of C's, and refuses its vote to a log that lacks the confirmation.
   C with such a log knows that it is a learner. So no quorum with C in it can form afterwards. One that had formed before had A or B in a later term, who would not have taken the confirmation.
3. A disk that has forgotten all this has restarted. It votes only once it holds an entry committed after that, or has granted a recovery election.
4. C's vote returns only by an entry that both hold. The good one of the two then has it, wins, and asks all three.

The first two entries are not enough. With either in its log, A cannot know that B ever had it, and B may have elected C and then lost its disk.

## What the model says

`tools/models/tests/suspension/`. The suspended replica is not silent there: it does all that its own log allows. Unless it says otherwise, a row has three terms,
two candidacies and one bad disk. Those marked long are `#[ignore]`d, and take 45 to 120 s and up to 3 GB. The rest take 3 CPU-minutes in all, and under 1 GB each.

| | states | |
|---|--:|---|
| suspending; with any restarts (long) | 1.4; 14.7 million | holds |
| reinstating, with any restarts; with one bad disk after another | 2.4; 1.2 million | holds |
| then another pair | 3.7 million | holds |
| the pair restarts alone on the first entry; on the second | | **loses a commit,** in 9 and 13 steps |
| replacing the suspended replica, in two terms; in three (long) | 1.8; 28.6 million | holds |
| a former pair with two bad disks, with the register; with the coordinator's probe | 2.5 million each | holds |
| the same with neither, or with an answer from an earlier boot | | **loses a commit,** in 11 steps |
| the suspended replica's disk and one of the pair's are bad together | | **loses a commit,** in 10 steps |
| an override by one of the pair and the suspended replica, with sound disks | 0.4 million | holds |
| five voters recover with four; four of five with three (long) | 4.9; 9.8 million | holds |
| five suspend one, in two terms and one election; reinstate it | 7.8; 0.9 million | holds |
| five recover with three, or four with two, or they skip an entry | | **two leaders in a term** |

The earlier models of rejoining visit exactly as many states as before, though their logs are now packed in another way.

## The case that is given up

A dies, and C returns from a pause before it has been reinstated. B and C used to go on. We tried to keep that, by leaving C its vote in ordinary elections.
An election alone is of no use, since the winner could commit nothing without A. So B and C must also commit C's reinstatement alone.

That holds on sound disks, and **loses a commit in 8 steps** with one bad one. No rule can do better. Let A be only delayed, let B and C commit x, let C
die, and let B restart on its disk of before. A and B now see just what they see after an honest restart of the pair, which is the case that we set out to serve.

| option | why, or why not |
|---|---|
| B and C tell the register before they commit. The pair reads it before it restarts. | It holds in the model (1.4 million states). But on three machines the coordinator is the same pair, and stopped too. It would help only in larger clusters, and needs a new kind of election. Not built. |
| Suspend only a replica whose port refuses connections. | Nothing is given up, since a restarted C has no vote anyway. But a machine without power refuses nothing. |
| **Make the case short and rare.** | Chosen, as below. |

- C is reinstated as soon as it answers, and not once it has caught up. The pair still commits without it.
- A replica that only the leader cannot reach is not suspended. Its reports come by a relay.
- An override ends the stall, and loses nothing with sound disks.

## The rest of the protocol

**Replacing C.** The newcomer D takes C's place as the learner, and one entry makes it the third voter. A move by four voters needs a confirmation before the old
voter goes, and this one has had it. But C's disk stops counting, and C may once have been half of a pair with A. That old pair, with A's disk bad, could restart
the shard. So the promotion waits until the register holds the present pair. In the coordinator's shard A, B and D all hold the entry that named D,
so a probe that misses one machine and meets one bad disk still hears of it. We first modelled three entries here too, and they added nothing.
If C returns first, it is kept, and D is given up.

**Overrides.** The promise is that an override with two sound disks ends a stall. But B and C are no quorum of the pair. So the winner puts the two of them in force
as a pair, until a change that makes all three voters has committed. Any two of three would not do: A and C could commit the change without B, and A and B then restart as the old pair.
Until A hears of the override, A and an old copy of B still look like the pair, so A counts as the one bad disk. Without that the model loses a commit in 8 steps.
The register closes that gap for every shard but the coordinator's.

**Whether a call was made.** A new leader asks the old one's followers whether they acknowledged an intent. It asked only if the members had not changed in
that leader's term, and otherwise closed the call. Suspensions make such changes common. It now asks if they have not changed *since the intent*.
The members before that change may still have been in force, but each of their quorums has a follower among the new recovery voters. Every model of rejoining now checks that.
The voters alone would not do: an entry just after the first of the three can commit on A and C.

**A diverged replica.** A shard remembers a voter that holds lost commits by having to ask it again. The pair would not, so its leader reinstates such a replica
before it stops serving. We first had both mark their disks as damaged, as for a former member. Emptying the diverged disk then no longer ended the halt.

**The stored record.** `Members` can gain no field. A pair is two voters, and `joining` and `leaving` say how far it has got. The released build never wrote fewer than three.

## Five replicas

The same three entries take five voters to four, which commit on three and recover with three. So one suspension is enough for a lost zone with two replicas,
and one learner's place too. Unlike three, five have a choice of whom to ask. The caller must name them beforehand, and their pledge must shut out the rest:
without it the model loses a commit in 14 steps. [That was built later.](five-replicas.md)

## Measured

In the simulator, with an 8 ms flush on three machines, every shard has a leader within 0.5 s of the restart of either of the pair, or of both. That includes the
coordinator's own recovery election, which comes first. `skylark chaos second-restart` plays it on real processes.

The first 1,500 seeds of each sweep found nothing in the rule, and two faults of the simulator's own, which are in [test-changes](test-changes.md).

## Not covered

- A second restart within the 5 s. A shorter wait would make every long pause cost the case that is given up.
- A replica that falls silent during a move is not suspended. One that answers but saves nothing [now is](bugs/hung-voter-is-never-suspended.md).
- While C is suspended, no other replica of its shard can be moved, since there is one place for a learner.
