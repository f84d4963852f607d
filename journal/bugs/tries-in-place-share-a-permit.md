# A step that was tried again in place kept its permit, and passed its rate

**Mended.** Hang.

Found by an independent test of undos and limits.

## How it showed

A long run retried a refused step for ever. It kept the only permit from the run that would have ended the refusals. At one call an hour, it called every minute, and at every failover.

## Cause

A try in place journals no result, and only a result gave the permit back. Its pause was cut to a minute, and lived in memory.

## Fix

Tries in place are a whole period apart, since their permit counts as one use in each. When the dispatcher asks about the holder, as it does while others wait, the next refusal is final, and the next try queues. The same holds after a replay.
If the period is longer than both a minute and the retry's pause, the first 1,000 tries are not made in place. Each takes a permit of its own.

| earlier fix | what was wrong |
|---|---|
| Always a whole period apart | An independent test found that one refusal at 10,000 a day then cost a day. |
| The period divided by the rate apart | The tries kept to the rate by themselves, but passed it together with other uses. |

A permit for each try would have filled the journal, until [such tries stopped counting](new-limit-fails-long-run.md).

## Test

`tries_in_place_keep_to_a_rate…`, `tries_take_a_permit_each…`, `tools/cases/run workflows/endless_retry` and `tools/cases/run workflows/limited_retry_waits_whole_period`.

## Cost

While other runs wait for the limit, each try takes journal lines, which [do not count against its limit](new-limit-fails-long-run.md).
After 1,000 refusals, a step with a daily rate is tried once a day.
