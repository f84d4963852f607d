# A shard went back late to a machine that had returned

**Mended.** Slowness.

## How it showed

A machine was cut off for 3 s under load, and then caught up over a narrow link. Within 0.4 s of that link's recovery it led nine of its ten shards again. The tenth, a home, had not gone back after 3 s.

## Cause

When the orders came, the home's replica was still 83 entries behind, so its leader rightly waited for the next round. But the coordinator's own shard was among the nine.
A new coordinator counted every node's 5 s of settling from its own start, so there was no next order until then. The same wait kept leaders uneven after any fault that took the coordinator's leader.

We first suspected the evening out of leaders, and then the pings' own class. That only moved the timing.

## Fix

Each status says for how long coordinators have answered that thread without a break, while its store kept up. A new coordinator starts from that figure, if it hears the node in its first three rounds.

The other option was to hand the coordinator's shard over last. It would not have helped after a crash, and one shard that cannot move would have held the coordinator back.

## Test

`a_machine_that_is_back_leads_nothing_until_it_has_caught_up_with_both_its_fellows`, in Skylark's simulation.

## Cost

A few bytes in each status.
