# One search for paused runs killed workers without end

**Mended.** Crash.

## How it showed

A new build's replay of some sleeping runs ended its worker. One search failed with 503, and workers went on dying, over 120 times in the next 35 s. With a single worker, the search killed it and said that no run was paused. Found by [an independent test of the fix](../finds/chain-fixes.md) that caused it. It was never released.

## Cause

A page that waited for [replays](deploy-check-misses-workers.md) was asked again with no deadline. Each restarted worker cleared the results, so the page was never complete. A run whose replay was open counted as fitting once no worker was left.

## Fix

A page stops waiting when its request times out, and replays that no page has awaited lately are withdrawn. An open replay holds its page up, and waits as long for the next worker.

## Test

`tools/cases/run workflows/search_kills_workers workflows/search_hides_killed_worker`.

## Cost

A search that meets the end of the last worker may fail once. Such code still kills workers for as long as a client repeats its search, as it would once the runs woke.
