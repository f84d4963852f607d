# With a `plan.json` from before a growth, a node rebooted for ever

**Mended.** Hang.

## How it showed

A plan was put back, or lost and made again from an old cluster file, while the data stayed. The node looped on "a record that
makes no sense", with its port shut, so it never learnt of the growth.

## Cause

The log names shards by ids that only the grown layout explains, and that was kept in the plan alone.

## Fix

A node of a grown cluster also keeps the shape in its data folder, before it acts on it. At a start, one that extends the plan's
is taken up, and the plan is rewritten. The data folder may still be emptied or put back: the plan is then the newer.

## Test

`processes/membership.rs`: `a_plan_from_before_a_growth_is_brought_up_to_the_data`.

## Cost

One small file, written once for each growth.
