# Under load, a move to a distant machine never ended

**Mended.** Hang.

## How it showed

An [independent test of replication](../finds/replication.md) replaced a machine with one 250 ms of round trip away, at 800 checkouts a second. No service's replica moved until the load ended.

## Cause

A learner was promoted only within 40 entries of the commit, and the near quorum committed more in one far round trip.

## Fix

A learner is also ready if it has answered lately, and holds what was committed a second ago.

## Test

`tools/cases/run replication/far-replica-never-promoted`.

## Cost

A new voter may be about a second behind, so a commit that needs it may wait for that backlog.
