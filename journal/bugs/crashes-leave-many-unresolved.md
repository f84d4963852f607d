# Crashes can fail more than one checkout in a hundred as `payment_unresolved`

**Partly mended.** Broken promise.

## How it showed

Skylark's interface allows node faults to close 1% of a run's payments. Of 36 runs with random faults, the seven that passed that all had
about one a second: 189 of 11,354, for one. Nobody is charged for such a checkout, and it holds nothing.

## Cause

A charge is logged as an intent before it is sent, and is closed unless somebody can show that it never left ([doubt.md](../doubt.md)).
A build that traced every intent went through 18 runs of overlapping faults, on a crowded host, 15 with a flush of 8 ms and three with 100.
Of 138,879 charges, 673 faults closed 1,107. None of those had reached the gateway, and 832 were closed in eight batches,
each a backlog that met the next crash.

| when its leader's process ended, or fell silent | closed |
|---|--:|
| the leader had not yet seen the intent commit | 1,015 |
| it had committed, and waited for another shard | 46 |
| the leader had been deposed, knew that it never called, and could tell nobody | 37 |
| the call was with the gateway's client | 9 |

Those runs and staged ones show five ways in which word that existed, or could have, was not had:

1. **Two leaders died in turn,** 495 in one batch. The survivor had acknowledged nothing. But a recovery election went by the
   disks only if both knew of the last term, and the first leader's did not.
2. **A leader outlived its quorum,** which was paused or cut off. It knew what it had not called, in memory, until it was killed too.
3. **A leader could be heard and could not hear,** for over 4 s. It learned of no successor, and so told none.
4. **Followers went on acknowledging a silent leader** until they abandoned it, 120 ms to 2 s later. With a slow flush, that was all of a flush's intents.
5. **Calls queued in the process** with their intents logged: 1,024 for each shard while the gateway was away, and up to 33,000 behind a slow one.

## Fix

None of these lets a call be made on new grounds. A successor still needs the caller's word, or proof that the intent never committed.

1. A voter whose log ends in an earlier term counts as lacking the entry. A commit that the winner never acknowledged is on both other
   disks, and at most one is bad, so one of them would hold it. As a precaution beyond that, one disk must know of the term, and an empty or damaged one does not count so.
   [The model](../model-checks.md#calls) had always allowed this, and a test now steps through such an execution. As before, two bad disks could repeat a call.
2. A leader whose followers have all been silent for an election timeout [withdraws its calls](planned-stop-closes-calls.md), as it did if they
   had stopped. The argument there holds whatever makes a leader withdraw, and the model lets it do so at any time.
3. That leader also sends its word to the other voters, who pass it to whoever leads. It is the same testimony, unasked.
4. A follower that has heard nothing from its leader for 20 ms and two round trips holds its acknowledgement back, and asks for a sign of life. To Raft
   that is a late message. It goes out by the same path as any other, so only within its term, and is remembered from then. The model makes a second call without either rule.
5. An outside's client marks its waits with `queued`, and the node its own wait for open files. While 16 calls wait so, no intent is logged. That only delays intents.

The three runs with the slower flush had closed 577, 213 and 13. With the same faults they now closed 25, none and one, though no two runs have the same timing.

**What failed.** A first window of 32 intents, in place of 128, makes the batches smaller. But a cold start with a slow flush then had 11,562 refused
(`long_trips.rs`), and it saves nothing on average: each call is at risk for as long as before.

## What is left

A call is lost if its leader dies in the moment before it leaves, and **no system of this kind can prevent that.** Take the instant at
which the charge is about to be written to its socket, and two executions: in one the process dies just before, and in the other just after, with the charge
still on its way. Every disk and every other node is the same in both, since the write is not also a write to them. The gateway has seen nothing in either,
and the only way to ask it closes the charge. So the survivors do the same in both. If they charge, the second has two charges. If they do not, the first has
none. The model finds that second call as `SilenceMeansNever`.

Saving or sending something first only moves the moment, which lasts at least as long as that news takes to get back to the caller. So `f` deaths a second
of a shard's leader close about `f` times that moment of its calls, and enough faults pass any fixed share. A single death can too, in a short run: a backlog's
calls share their moment, up to a window of them. The moment is longest when no follower lives to speak, for then one disk that holds the intent must be believed.

It needs a gateway that takes a repeated charge under one key, for which there is `idempotent_effect`. Otherwise, have the client order again under a new id.
More shards of `payment` and a quicker flush make each crash cost less.

`a_leader_that_dies_just_as_its_calls_would_leave_closes_at_most_one_in_a_hundred`, in `scenarios/takeover.rs`, is marked as expected to fail.

## Test

`scenarios/takeover.rs` has a story for each of the first four, and Skylark's `contract/flaky_gateway.rs` for the fifth.
On real processes, `checks/stories/run one_payment_in_a_hundred`.

`scenarios/stormy_calls.rs` ends leaders while their intents are half saved, with one disk that is emptied or put back again and again.
About 15,000 of its stories made no call twice, and the first rule came into play about once in each. They do notice a break: one or two in a hundred
make a second call if one disk is believed, if a released acknowledgement is forgotten, or if a withdrawn call stays open. The 30 that are kept are only a sample.

## Cost

With a flush of over 20 ms, a shard that has little to do commits one round trip later. A leader whose followers come back after it gave up a call hands over.
After the gateway has been away, the steps that waited need a flush before their calls. `queued` is new, and an outside that does not use it is as before.
No format or message has changed.
