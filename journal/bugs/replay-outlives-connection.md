# Python and TypeScript went on with a replay whose connection had closed

**Mended.** Broken promise.

A lead from [an independent test of sliced replays](../finds/slices-and-room.md).

## How it showed

In a test with a stand-in for the node, a workflow's code went on running after its connection had closed. Nobody could get the decision. It took time from other replays, and a request that ran alone could be blamed for its crash.

## Cause

A closed connection stopped its steps. Its replays waited in the queue for slices, which knew nothing of connections.

## Fix

A replay looks at its connection before each turn, and ends if that has closed. Rust's already did.

## Test

`sdks/python/tests/test_interrupted_replays.py` and `sdks/typescript/test/interrupted-replays.test.js`.

## Cost

None.
