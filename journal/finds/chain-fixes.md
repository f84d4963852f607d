# The fixes of limits in chains, schedules' clocks, and searches

## One search for paused runs kills workers without end

- **Kind:** crash. **A regression** of `4ea2ff59`. [Mended](../bugs/search-kills-workers.md).
- **Promise:** `docs/operating/workers.md`: code that keeps killing its worker is held back.
- **Trigger:** a new build's replay of nine sleepers in ninety ends the process. Its eight workers are restarted as they die. One search is sent, and gets 503.
- **Cause:** `search` (`shard/workflows/search.rs`) asks itself again with no deadline, and each new worker clears the results.
- **Script:** `workflows/search_kills_workers.py`. 123 and 138 deaths in the 35 s after the answer, in 2 tries of 2. None before the change.

## A search that kills the only worker says that no run is paused

- **Kind:** wrong. The answer was the same before the change. [Mended](../bugs/search-kills-workers.md).
- **Promise:** P125.
- **Cause:** `SleeperChecks::correct` passes a run that has no worker, even if its own replay is open.
- **Script:** `workflows/search_kills_workers.py --alone`.

## A chain that rests for a rate keeps the permits of the steps behind it

- **Kind:** hang. **A regression** of `4ea2ff59`: before it the chain passed the rate, and ended. [Mended](../bugs/resting-chain-keeps-permit.md).
- **Promise:** `docs/coding/rate-limits.md`: a limit on a step lasts until the step is over.
- **Trigger:** no fault. A chain has a step with a limit on concurrency, and then another more often than its rate allows.
- **Cause:** only a copy of the chain calls `report_limited_step`, and none is sent during a rest.
- **Script:** `workflows/resting_chain_keeps_permit.py`. The control passes.

## After any outage, a slow clock runs the times of a later pause

- **Kind:** wrong. **A regression** of `4ea2ff59`. [Mended](../bugs/outage-reopens-pause.md).
- **Promise:** `docs/coding/schedules.md`: the times of a pause get no runs.
- **Trigger:** the clocks leap an hour, as after an outage. A schedule for every second is then paused for 80 s and resumed, and the clocks fall 70 s behind.
- **Cause:** `Leaps::note_clock` never forgets a lead.
- **Shown** on real nodes: five runs in five seconds, and none without the leap or before the change. That takes 100 s, so a unit test stands in for it.

## What held

- 25 runs with limited chains, which were awaited, dropped, joined, undone or followed by a sleep, through 8 kills of nodes. All gave the right output, no period had too many calls, and no permit was left.
- A kill of a resting chain names the steps that did and did not happen.
- A search finds none of 30 Python sleepers of ten shapes under their own build. Among 6,000 more it finds exactly the 600 that a new build does not fit, in 6 s.

## Leads

These come from reading, and were not tried. Nor were the changes to restores and fences, beyond their own tests.

- With an external system's whole log as the list, `restore:unmatched` also names orders that had ended and expired before the backup. They must not be refunded.
- A search leaves out the sleepers of a workflow that has no worker, and does not say so.
- TypeScript workers, and those of `6fd6bd7e`, were not sent a replay with an empty activation.
- `Leaps::close_again` counts no missed times if an outage spans the end of a reopened span.
