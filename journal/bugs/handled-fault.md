# A fault that the application had dealt with restarted the node and failed the step

**Mended.** Crash.

## How it showed

Some libraries cause faults on purpose, and catch them: an engine for WebAssembly does at each trap. With such a handler set before `run_node`, a step that
trapped restarted two nodes and then failed with "caused a fault". Before [faults were blamed](poisonous-run.md), it had succeeded.

## Cause

The node's handler took the earlier one for the standard library's, and convicted the code whenever that returned. One that takes no details was not called at all.

## Fix

Either kind is called. If it has set another action, as the standard library's does, or was set to run only once, the code is blamed. Otherwise the fault has
been dealt with, and the code goes on. A handler that stays and mends nothing faults without end, as it would in any program, and is then blamed for its 15 s.

## Test

`a_fault_that_the_applications_own_handler_deals_with_is_no_offence`, in `processes/poison.rs`.

## Cost

None.
