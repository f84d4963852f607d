# Near its highest rate, a cluster goes on refusing after an overload has ended

**Partly mended.** Broken promise.

## How it showed

On ten machines at 80,000 checkouts a second, some were still refused 50 s after a power cut had ended. After one machine was
lost, refusals lasted until the run ended.

It shows on one host too: three nodes of one core, 12 shards a service, 3 ms on each link through a TUN device, and a node frozen
for about 80 ms after every 250. `skylark load --rate 5800 --surge 11000@10..13 --attempts until-answered` is refused next to nothing
before the surge, and still is 37 s after it. Clients that retry at once fare worse, and their backlog may grow.

## Cause

There are three.

1. **A refusal kept the line short, and a short line overflowed at the next stall.** In the simulator, stalls of 100 ms that had been
   waited out before an overload got 900 a second refused after it, while the bottleneck idled. A window did the same by lasting.
2. **An ingress refused on a guess,** for a second after a home's last refusal, even if the home had room again.
3. **Refusing takes capacity.** Those nodes answer about 6,700 a second when calm, and about 6,000 while they refuse a backlog.
   Between those two rates a backlog never goes, and just below it goes slowly. Even at no cost, an outage of 10 s at 80% of the
   capacity takes 40 s to work off, which may be all that the ten machines showed after their power cut.

## Fix

A line that is being kept short grows by one for each run that starts in a dry spell: after 16 in a row have found nobody waiting.
That fades in 2 s. A true overload has no such spells, so its line stays short. Counting from the first run raised one story's p99
from 53 to 130 ms.

An ingress [asks the home](bug-seniority.md) before it refuses, and a home with room invites everyone.

## Test

`stalls_that_were_waited_out_before_an_overload_get_nobody_refused_after_it`, in `crates/simulator/tests/features/overload.rs`, and
`a_home_with_room_invites_everyone`, in `crates/simulator/tests/scenarios/seniority.rs`.

## Cost

On hosts that stall, a refusal may come after a wait of up to 1.5 s, where it came at once.

## What is left

The third cause. **On real processes the run above recovers no sooner with these fixes,** in three runs with them and three without.
It needs a load within about 15% of the highest rate, clients that keep trying, and a backlog. Nothing is lost. Keep the usual load
under about 70% of the highest rate, counted without one machine. If refusals go on, lower the load for a while.

One remedy was tried: once a thread has refused for 4 s, `Retry-After` books an eighth as many into a second, and refusals are held
from half on, in place of four fifths. Of three runs, one ended its refusals within 30 s for both kinds of client, and two did not.
The host's speed varied more than that, so it proved nothing, and was not kept. It is worth repeating on steady machines.

The test is `a_backlog_of_clients_who_never_give_up_is_worked_off_near_the_limit`, in the same `overload.rs`. Marked as expected to
fail. The simulator has no HTTP, so the test itself charges for each refusal, and must follow any change to the ingress.
At nine tenths of the capacity, 1,000 attempts a second are refused 130 s after an overload. With refusals for free it is still 88,
so there may be a fourth cause: perhaps that clients who were refused together come back together.
