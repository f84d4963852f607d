# A client that varied a poisonous input took the cluster from the others

**Partly mended.** Security.

Found by [an independent test of the admitted limits](../finds/admitted.md).

## How it showed

A handler overflowed its stack on some inputs, and one client sent 40 variants a second for 30 s. That cost over 300 restarts, and nearly all of another client's runs were late or refused. The nodes were still crashing 90 s later.

## Cause

A verdict is for one input, and nothing counted verdicts.

## Fix

Each new input that crashes some code is a strike against its *class*: that code, with inputs of about that size. For a route it is the token, the method, the route and the size. The third strike in ten minutes holds the class back for 4 s, the fourth for 16 s, and each later one for a minute. No step fails for that: its run shows as paused.

Strikes are stored as verdicts on made-up subjects, so no message changes, and nodes of the last release pass them on.

Refusing the token would not stop the runs that were accepted. Running suspect code on a thread or in a child that may be lost would spare the restart, but an overflow can leave the allocator locked.

## Test

`tools/cases/run admitted/varied_poison`, and the unit tests in `crates/protocol/src/quarantine/mod.rs`. There, `crashes_on_several_inputs_hold_back_no_sound_input_of_their_size` is expected to fail.

## Cost

Sound inputs of the same class wait too. While poisonous runs remain, one of them costs a restart each minute, and the class hardly runs in between, until an operator kills them or mends the code.
