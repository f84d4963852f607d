# A `traceparent` with a short trace id was taken for a caller's trace

**Mended.** Broken promise.

## How it showed

Its case had been dropped from the test of malformed headers (K167). It failed when it was [put back](../eased-tests.md).

## Cause

The propagator of the OpenTelemetry library reads an id as a number, and so accepts one with too few digits.

## Fix

A header counts only if its two ids have their full lengths. Otherwise the request is sampled like one with no header.

## Test

`sampling_follows_a_well_formed_traceparent_within_the_rate`.

## Cost

A caller that leaves out an id's leading zeros no longer has its trace continued.
