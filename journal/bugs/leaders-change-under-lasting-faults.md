# Under lasting faults, a shard's leader could step down again and again

**Mended.** Hang. Nothing was lost.

## How it showed

Two of the 1,500 seeds of the sweeps with faults that are never mended ended with "a shard does not settle". Their causes differed.

| seed | the shard | what happened |
|---|---|---|
| 451 of `NeverMended<Reshaped>` | Three voters, of which two have disks that take 0.67 and 0.82 s. | For 150 s, each leader was deposed after 0.4 to 11 s, and the next took 2 to 3 s to serve. Ten other shards did the same. |
| 431 of `NeverMended<Moving>` | Four voters, in the middle of a move. One has a hung disk, and the link between two others is cut. | The fourth, which is to leave, stepped down and won again, at spans that doubled up to 32 s. The move did not end. |

We first guessed at a change to the copying of stores, which had only moved the seeds.

## The first: handovers for balance that anyone could win

The deposals fell on the coordinator's rounds: it was evening out the leaders. A vote took longer to save than an election may last, so the successor's term was spoilt, and any of the three won a later one.
A failed handover earned a pause only if the *same* replica came back. Another winner had seen no failure, and obeyed the next order at once.

**The fix.** A new leader counts, in its log, how many leaders in a row were elected only after a term without a winner. From the second on, it ignores orders to hand over for balance for 2 s, and for twice as long after each further one, up to 32 s.
No rule of voting changes. Handovers for health, for a stop and for a move are not held back.

| option | why not |
|---|---|
| Count the failures in the coordinator | Its own shard changes leaders under the same faults, and it would forget. |
| Give a handover's election more time | Then it would succeed. But only the slow disks know how long to wait, and a fixed wait would stall the shard for that long whenever a successor's disk hangs. |
| Refuse while commits are slow | It misses a successor that alone is slow. An idle shard would also never learn that its disks are mended. |

**What is left.** While such disks last, a shard that is out of place still stops for an election about every 35 s, until the right replica wins.

## The second: the checker was wrong

No other voter could gather three votes. And without the leader, the shard would have had no quorum, so the move *must* not end. The shard served between its tries, and `status` named the three.
The checker excuses a leader that has no possible successor, but it counted the vote of a disk that saves nothing. It now judges a successor by the same rule as it judges a quorum.

## A third, from fresh seeds: the leaver won every race

In seed 5235 of the sweep of five replicas, a leader was to leave a shard of four voters. Two of the others had a cut link, and the third's syncs took 0.6 s, so each successor needed the slow vote.
The leader did not, and was elected again within 150 ms of each handover, for as long as the faults lasted.

**The fix.** From its second try on, a leader that must leave does not stand for 10 s, while a voter reports a flush of between two fifths of an election timeout and 5 s. The others back off until the slow vote fits.
With no such disk it stands at once, so that a shard with no possible successor is not kept waiting. With syncs of 1 to 2 s, such a move now takes 8 to 14 s, where it took a minute or more.

That seed was the only failure among 9,000 fresh ones of the sweeps of lasting faults. After its fix, 6,000 passed, of which 2,000 had also been run before it.

## Tests

`scenarios/futile_handovers.rs` has all three. With a successor whose syncs take 2 s, 18 to 23 leaders stepped down in two minutes, and now at most four do. The mutations `balance-at-any-price` and `leaver-outruns-its-successor` take the fixes out.
