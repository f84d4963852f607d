# A node never came back if `hosts/`, `logs/` or `run/` was removed while it ran

**Mended.** Hang.

## How it showed

In a storm that deleted files at random. With `hosts/` gone on two machines, and the third back in an empty folder, no shard had a leader again.
The guide says that the list is learnt anew. With `logs/` or `run/` gone, `up` could not restart a node that died.

## Cause

Each folder was made once, at the start. A node that cannot save a new claim steps down, and tried the same again every five seconds.

## Fix

Each is made again where it is needed, but only beside the plan: if the whole folder is away, nothing takes its place.

## Test

`a_list_of_hosts_that_is_lost_while_its_node_runs_is_saved_again` and `a_node_is_restarted_although_the_logs_and_pid_files_have_been_cleared_away`, on real processes.

## Cost

None.
