# `grow`, run on the new machine, stood still and grew nothing

**Mended.** Hang.

## How it showed

One `grow` made no progress for 85 s. It shows every time that the command is run on the machine that is to be added.

## Cause

The command asked its own machine for the cluster's shape. That had the grown one from its file, so nothing was proposed, and the
command waited for replicas to move to a node that the cluster had never heard of.

## Fix

On a machine whose layout is [unconfirmed](other-growth.md), the commands that reshape a cluster ask the other machines first.

## Test

`processes/membership.rs`: `grow_refuses_a_stale_file_and_works_from_the_new_machine`.

## Cost

None.
