# Schedules

## The problem

A workflow that ran every night had to be a loop with a sleep, with its own calendar arithmetic, and nobody could list or pause it. Users of Temporal and DBOS expect cron, time zones, and rules for overlaps and missed times.

## What a schedule is

| option | verdict |
|---|---|
| State in the coordinator, with a new kind of timer | It needs its own rules for rollback, splits and backups, and a coordinator's outage would stop all schedules. |
| A service of the runtime's own | A cluster from the release lacks its shards, and every cluster would pay for them. |
| Declared in code or in a manifest | Two builds disagree during a deploy, and a pause has no home. `put` is idempotent, so a program can call it as it starts. |
| **A row and a sleeping workflow, on the shards of the workflow that it starts** | It is ordinary code, so every existing promise covers it. The pseudo-service `.tidewater` has no shards: its keys begin with the real service's name. |

- **The calendar is read only in a handler,** whose result is journaled. A build with newer rules for a zone would otherwise not fit the journal.
- **A run's id has its time.** A start is then idempotent, and a restore's list can name the run. The row's cursor never goes back, so a time does not come again after its run has expired.
- **A change is a compare-and-set,** and its version outlives a deletion. Otherwise a `pause` that had timed out could act after the `resume` that followed it. An ingress may get to a request late, so [the client fetches the version](bugs/late-try-undoes-schedule-change.md).
- **The timer asks whether the last run has ended,** and does not await it as a child. A parent cannot `continue_as` while it awaits a child, and a run may last for months.
- **The default for missed times is `latest`.** Temporal makes up for all of them and DBOS for none. A nightly job should run once after an outage, as it does under systemd and anacron.

## The libraries

`croner` parses and steps through expressions, and says what it does when the clocks change. `jiff` has the zones, compiled in so that a build's nodes agree and the protocol reads no file.
`cronexpr` and `jiff-cron` also work with `jiff`.

## Not built

Start and end dates, jitter, intervals that cron cannot say, and backfills. A trigger for each time does for the last.
