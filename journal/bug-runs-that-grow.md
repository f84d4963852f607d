# Runs that were let in while they were small can grow past a node's memory

**Open.** Crash.

## How it showed

By reading, and then in the simulator. Many runs start with small inputs and wait. Later each gets large results from its steps,
and goes on waiting. Each may hold 16 MiB, and nothing stops their sum.

## What is left

It needs a workflow whose runs wait, then get large results, and then wait again. Keep large values in a service's rows,
and give runs their keys. Otherwise give nodes five times the memory that their live runs
can come to. A node that has run out needs more before it can start. The test is
`memory::runs_that_were_let_in_while_small_do_not_outgrow_the_memory`, in `crates/simulator/tests/features`.

## Cause

Starts, signals and children are [refused by memory](bug-signal-memory.md), and what runs have gathered counts towards that. But a
result cannot be refused, since its step has happened.

## Fix

There is none yet, and two were thought through but not built. Setting a run's allowance aside at its start would let in a few
dozen runs. Holding back steps while the room is full would leave every run half done, with none able to end and make room.
Journals would have to leave memory for the store.

## Test

The one above, which is marked as expected to fail.
