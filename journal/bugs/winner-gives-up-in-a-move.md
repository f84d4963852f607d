# In a move, a slow link and another bad one stopped a shard once the leaving voter had restarted

**Mended.** Hang.

## How it showed

[An earlier attack](../attacks-on-saved-work.md#a-sixth-attack) left 11 seeds untraced (K133), and its sweep was not kept. So the same fault was staged in the simulator with each of the six links among four voters
sound, cut, or a second slower each way, and with the leaving voter away for 1 ms or 5 s. Of those 1,458 runs, 850 left some voter two sound links. In 318 of them the shard did not serve within a minute, and 16 of those had only two bad links.
Nothing was lost.

## Cause

The voter that leaves had lost its vote by restarting, so every quorum needed the slow link. Elections back off until a vote can cross it, but a winner's patience did not: it stepped down after 1.5 s, and the answer to its first entry took 2 s.
Each such win also put off the recovery election that would have given the leaving voter its vote back.

## Fix

While a move has an extra voter, a winner that has committed nothing waits for its followers as much longer as elections have backed off, and at most four times as long.

**The argument.** Only the moment at which a winner gives up has changed, [as before](winner-gives-up-on-a-slow-link.md). Who may vote, who wins and what commits are as they were, and the models let a leader stay for any time.

| runs | did not serve before | nor afterwards |
|---|--:|--:|
| 146 with up to two bad links | 16 | 0 |
| 704 with more, in which some voter has two sound links | 302 | 32 |
| 608 in which none has | 554 | 91 |

No run that served before stops now, and all kept every promise. Nine runs with two bad links were repeated with each of six other delays, from 0.3 to 5 s. Three of the 54 stopped before, and none does now.

## Where a shard still stops

In each of the 32, no two of the three voters that stay have a sound link, and at least two of their three links are cut. So the shard would have no sound quorum after the move either. They were not traced one by one.
Outside a move a winner is no more patient than it was.

## Test

`a_winner_in_a_move_waits_for_the_voter_whose_vote_came_over_a_slow_link`, in the simulator's `scenarios/bad_links_in_a_move.rs`.

## Cost

In a move, after two fruitless terms or more, a winner that cannot commit keeps its rivals waiting for up to about 5 s, and not 1.5.
