# `grow` with a stale file reported success, and grew nothing

**Mended.** Wrong answer.

## How it showed

A section was appended to a copy of the cluster file from before the last growth. `grow` exited with 0, and nothing had changed.

## Cause

It only counted sections. With as many as the cluster had growths, it took the last for done.

## Fix

It works the layout out from the file, and refuses unless the id, the machines' names and every growth so far are the cluster's.

## Test

`processes/membership.rs`: `grow_refuses_a_stale_file_and_works_from_the_new_machine`.

## Cost

None.
