# With a slow link between its followers, a shard stopped once its leader had restarted

**Mended.** Hang.

## How it showed

In the simulator, the link between a shard's two followers took from 170 to 550 ms each way, and its leader crashed and came straight back. All three were up, and none served for as long as the link stayed slow.
A quicker link did no harm, and nor did a slower one, which counts as cut. Nothing was lost.

## Cause

One follower won the other's vote, and then gave up after one election timeout, before the answer to its first entry could be back. A leader has four election spans to hear from a follower again, but only from one that has answered it once.
Each new term also put off the recovery election that would have ended this.

## Fix

A granted vote counts as an answer.

**The argument.** Only the moment at which a winner gives up has changed, and it is now that of any other leader. Who may vote, who wins and what commits are as they were, and the models let a leader stay for any time.
Whatever else asks whether a follower has answered either also asks what it holds, or only decides whether to wait for it or to send it something.

## Test

`a_shard_gets_over_a_restart_of_its_leader_however_slow_the_link_between_its_followers`, in `crates/simulator/tests/scenarios/stalls.rs`.

## Cost

A winner that is cut off at once gives up after about a second and a half, and not after 0.3 s. It takes no work meanwhile, and the others do not wait for it.
