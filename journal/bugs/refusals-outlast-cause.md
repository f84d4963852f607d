# Near its highest rate, a cluster goes on refusing after an overload has ended

**Partly mended.** Broken promise.

## How it showed

On ten machines at 80,000 checkouts a second, some were still refused 50 s after a power cut had ended. After one machine was
lost, refusals lasted until the run ended.

It shows on one host too: three nodes of one core, 12 shards a service, 3 ms on each link through a TUN device, and a node frozen
for about 80 ms after every 250. `skylark load --rate 5800 --surge 11000@10..13 --attempts until-answered` is refused next to nothing
before the surge, and still is 37 s after it. Clients that retry at once fare worse, and their backlog may grow.

## Cause

There are four.

1. **A refusal kept the line short, and a short line overflowed at the next stall.** In the simulator, stalls of 100 ms that had been
   waited out before an overload got 900 a second refused after it, while the bottleneck idled. A window did the same by lasting.
2. **An ingress refused on a guess,** for a second after a home's last refusal, even if the home had room again.
3. **Refusing takes capacity.** Those nodes answer about 6,700 a second when calm, and about 6,000 while they refuse a backlog.
   Between those two rates a backlog never goes, and just below it goes slowly. Even at no cost, an outage of 10 s at 80% of the
   capacity takes 40 s to work off, which may be all that the ten machines showed after their power cut.
4. **`Retry-After` kept that cost up.** Each thread booked 2,500 refused clients into a second, however small the backlog. Refusing those takes a
   ninth of its capacity, so at seven eighths of that hardly anything was left for the backlog.

## Fix

A line that is being kept short grows by one for each run that starts in a dry spell: after 16 in a row have found nobody waiting.
That fades in 2 s. A true overload has no such spells, so its line stays short. Counting from the first run raised one story's p99
from 53 to 130 ms.

An ingress refuses ever fewer in the second after a home's last refusal.

A fifth cause was found later, and struck at any load: [an HTTP thread that was seconds behind never caught up](ingress-never-catches-up.md).

A thread that has been refusing for want of capacity for 4 s books a quarter as many into a second. Refusals for an outage do not count.
To judge that without a host's noise, the simulator's clients were given the same calendar, scaled to a capacity of 500 a second. These are the
seconds until the refusals ended, after twice the capacity had come:

| for | usual load | before | a quarter as many | an eighth | and pauses of up to 30 s | 60 s | if refusals were free |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 s | 87% | over 120 | 40 | 40 | | | 30 |
| 10 s | 80% | over 120 | | 90 | 50 | | |
| 10 s | 90% | never | | never | 170 | 150 | 100 |

## Test

`stalls_that_were_waited_out_before_an_overload_get_nobody_refused_after_it`, in `crates/simulator/tests/features/overload.rs`.
`a_backlog_is_worked_off_at_seven_eighths_of_the_capacity`, in `crates/tidewater/src/http/retry_after.rs`, takes 37 s where it took 195.

## Cost

On hosts that stall, a refusal may come after a wait of up to 1.5 s, where it came at once. In a lasting overload, `Retry-After` is over a second
from 625 refusals a second on a thread, and not from 2,500. It is still 10 s at most.

## What is left

The third cause, for a large backlog. If each of its clients comes back every `T` seconds, and a refusal costs a tenth of a workflow, it grows for ever once it
is over `10 T` seconds of the capacity to spare. At nine tenths of the capacity and with pauses of 10 s, that is 10 s of the whole capacity. No rule at the
home changes that. Longer pauses move the limit, as the table shows, but were not kept: clients that never come back fill the calendar too, and a patient one would
wait a minute between tries. For clients that ignore `Retry-After`, `T` is at most their own timeout.

Nothing is lost. Keep the usual load under about 70% of the highest rate, counted without one machine. If refusals go on, lower the load for a while.

The test is `a_backlog_of_clients_who_never_give_up_is_worked_off_near_the_limit`, in the same `overload.rs`. Marked as expected to
fail. The simulator has no HTTP, so the test itself charges for each refusal, and must follow any change to the ingress. Its control, with free refusals, passes.
