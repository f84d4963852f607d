# A killed run's permit was shown as held, and cost a whole period

**Partly mended.** Wrong answer.

## How it showed

An independent test of workflows found it. With nobody waiting, the permit stayed. Among 4,000 holders it took a minute to find.

## Cause

Only the dispatcher's probes found it, and there is no dispatcher without a waiter.

## Fix

Once a killed run has ended, its home starts a short run that gives its permits back. Sending those steps in the killed run's name was tried first, and the simulator's checkers rightly refused steps that no journal had. Probes remain for a start that is refused, for a change of leader during the kill, for a paused run, whose tickets nobody knows, and for a run that is abandoned with steps under way.

At first that run also started [if the kill was rolled back](undone-kill-takes-permit.md).

## Test

`tools/cases/run workflows/permit_shown_held`, `tools/cases/run workflows/killed_permit_costs_period`, `tools/cases/run workflows/many_holders_slow_release`.

## Cost

A new built-in workflow, from runtime version 23.
