# A look at a file that failed was taken for its absence, and a node then set its sound data aside

**Mended.** Lost data.

## How it showed

Real nodes were given errors from the file system at random. Whenever the error met a starting node's first look at its identity file, the node wrote over that file, set
its log and tables aside, and counted as a bad disk. With all three, the cluster halted until an operator put everything back.

The opposite took two faults: nodes whose data was away, and which could not read `had-data/`, made new folders with no mark of damage. Those could begin an empty cluster.

## Cause

`Path::exists` says "no" for any error. [The guard against missing folders](own-folders-away.md) used it for both of its questions.

## Fix

Only "not found" is an answer. On any other error the node ends, names the file, and has changed nothing. The same goes for `up`, when it looks for
`had-data/` or for an unfinished restore. Where a wrong "no" only makes a node more careful, as with `unused`, nothing has changed.

## Test

`checks/stories/run a_look_that_fails`, and in `processes/disks.rs` `nor_do_they_if_they_cannot_tell_whether_they_have_had_data`.

## Cost

None. Such a node must be started again, as after any other error at its start.
