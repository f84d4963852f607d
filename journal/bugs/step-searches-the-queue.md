# Each Python step searched the event loop's whole queue

**Mended.** Slowness.

Found while looking for [why workers had become slower](../cost-since-0.0.2.md#why-workers-are-slower). It came with a fix since `6fd6bd7e`, and was never released.

## How it showed

A worker's steps each read a row, and all got their answers at once. A step took 30 µs in a batch of 256, 68 µs in one of 1,024 and 189 µs in one of 4,096. On `6fd6bd7e` it takes about 31 µs in all three.
So a worker with a backlog grew slower.

## Cause

Before a step replies, it lets its own tasks come to rest, so that half of their work is not logged. To see whether it had any, it went through every callback that was ready, most of which were other steps'.

## Fix

The worker keeps a copy of a long queue, with a count for each step, and reads only what has been added since. A step now takes 37 µs in each of those batches.

## Test

`sdks/python/tests/test_batches.py`, which counts calls.

## Cost

None.
