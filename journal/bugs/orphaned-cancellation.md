# A deposed home's late cancellation of a child made another step run twice

**Mended.** Wrong answer.

Found by an independent test of speculation as a lead, and then staged in the simulator.

## How it showed

One step booked two rooms. Its run had been rewound, and had used a lost child's position for it. The old leader's cancellation of that child then reached the shard, before the cut did.

## Cause

A cancellation notes a join under the position that it cancels, with no tag. That replaced the step's dedup record, so its next copy ran again.

## Fix

No join is noted where a step has left a record.

## Test

`features/orphaned_cancellations.rs`.

## Cost

None.
