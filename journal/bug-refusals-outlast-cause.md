# Near its highest rate, a cluster goes on refusing after an outage has ended

**Open.** Broken promise.

## How it showed

It needs a load near the cluster's limit, and an outage. On ten machines at 80,000 checkouts a second, some were still refused 50
s after a power cut had ended, although the backlog had been worked off at up to 120,000. After one machine was lost, refusals
lasted until the run ended. At 75 to 80% of the highest rate, 0.5% were refused with no fault at all. Refusals should last only as
long as an overload. They can be retried, and nothing is lost.

## What to do about it

Keep the usual load under about 70% of the highest rate, counted without one machine. If refusals go on, lower the load for a
while.

## Cause

It is not known. A first refusal shortens the line and makes the ingresses shed, which may keep itself going. Or a machine that
was losing time to its host truly had no room ([admission.md](admission.md)).

## Fix

None has been tried.

## Test

**There is none.** It was seen only on ten real machines, and 231 simulated runs of stalls and overloads all came back to refusing
nobody.
