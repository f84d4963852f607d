# A restart ran the old build again if the program's path went through a link

**Mended.** Broken promise.

## How it showed

The program was started as `current/skylark`, and `current` was then turned from `v1` to `v2`. `restart --rolling` succeeded, and
all three nodes ran `v1`.

## Cause

`up` and the nodes asked the system for their path, and its answer has every link resolved.

## Fix

They keep the path that they were started by, made absolute, or found on `PATH`. If that does not lead to the running program, as
when a launcher gives it another name, the system's answer is used as before.

## Test

`processes/reshaping.rs`: `a_restart_follows_a_link_that_has_been_turned_to_a_new_build`.

## Cost

None.
