# Calls that no worker fitted held up their effect's other calls

**Mended.** Hang.

## How it showed

By reading, as K79, and then in the simulator.

## Cause

Each kept its place among the effect's 1,024 open calls.

## Fix

Up to 16,384 such calls are not counted.

## Test

`calls_that_fit_no_worker_leave_room_for_those_that_do`.

## Cost

More unmade calls can be open during a deploy, and a crash of their leader closes those.
