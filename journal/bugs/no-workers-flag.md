# Services cannot run as programs of their own, and `skylark up` has no `--workers`

**Open.** Broken promise.

## How it showed

Skylark's outside interface was drawn up with `up --workers`, which was to run the workflow and its services as separate programs,
some in other languages. The command refuses that flag as an unexpected argument.

## Cause

It was never built.

## Fix

There is none yet. It takes a protocol for workers and a library for each language. That is a feature, and none is planned.

## What is left

All of it. Leave the flag out, and write services in Rust, linked into the node's program.

## Test

`checks/stories/run workers_flag`. Marked as expected to fail.
