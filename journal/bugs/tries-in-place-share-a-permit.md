# A step that was tried again in place kept its permit, and passed its rate

**Partly mended.** Hang.

Found by an independent test of undos and limits.

## How it showed

A long run retried a refused step for ever. It kept the only permit from the run that would have ended the refusals. At one call an hour, it called every minute, and at every failover.

## Cause

A try in place journals no result, and only a result gave the permit back. Its pause was cut to a minute, and lived in memory.

## Fix

Such tries are at least the period divided by the rate apart. When the dispatcher asks about the holder, as it does while others wait, the next refusal is final, and the next try queues. The same holds after a replay.

The first fix had them a whole period apart, and an independent test found that one refusal at 10,000 a day then cost a day. A permit for each try would fill the journal of a run that has the limit to itself.

## What is left

The queue counts all tries in place as one use. They keep to the rate by themselves, but can pass it together with other uses. `tries_in_place_keep_to_a_rate…` shows that, and is expected to fail.

## Test

`tools/cases/run workflows/endless_retry` and `tools/cases/run workflows/limited_retry_waits_whole_period`.

## Cost

While other runs wait for the limit, each try takes journal lines, which [do not count against its limit](new-limit-fails-long-run.md).
