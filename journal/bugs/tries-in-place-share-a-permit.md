# A step that was tried again in place kept its permit, and passed its rate

**Partly mended.** Hang.

Found by an independent test of undos and limits.

## How it showed

A long run retried a refused step for ever. It kept the only permit from the run that would have ended the refusals. At one call an hour, it called every minute, and at every failover.

## Cause

A try in place journals no result, and only a result gave the permit back. Its pause was cut to a minute, and lived in memory.

## Fix

Tries in place are a whole period apart, since their permit counts as one use in each. When the dispatcher asks about the holder, as it does while others wait, the next refusal is final, and the next try queues. The same holds after a replay.
If the period is longer than both a minute and the retry's pause, a try is not made in place, and takes a permit of its own. That holds after `finish-upgrade`, for a run's first 1,000 refusals, and until their inputs and reasons come to 1 MiB.

| earlier fix | what was wrong |
|---|---|
| Always a whole period apart | An independent test found that one refusal at 10,000 a day then cost a day. |
| The period divided by the rate apart | The tries kept to the rate by themselves, but passed it together with other uses. |
| A permit for each of 1,000 tries, and then a whole period apart | [An independent test](../finds/overhead-fixes.md) found that 100 steps side by side used those up in seconds, and then waited for a day. Large inputs also took the room of the run's later steps. |

A permit for each try would have filled the journal, until [such tries stopped counting](new-limit-fails-long-run.md).

## What is left

Further tries are a minute apart, or the period divided by the rate. The queue counts them as one use, so they can pass a rate with a longer period together with other uses, the run's own earlier tries included.
A fix needs permits that are counted at the queue and leave no line in the run's journal. That has not been tried.

## Test

`tries_in_place_keep_to_a_rate_together…`, `tries_take_a_permit_each…`, and the cases `workflows/endless_retry`, `workflows/limited_retry_waits_whole_period`, `workflows/short_outage_costs_a_period` and `workflows/refusals_use_up_input`.
`tries_in_place_keep_to_a_rate_once_the_journal_can_spare_no_more` is expected to fail.

## Cost

While other runs wait for the limit, each try takes journal lines, which [do not count against its limit](new-limit-fails-long-run.md).
Tries that take a permit each use about 1 MiB of the run's bytes.
