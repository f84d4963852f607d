# Old folders as test data

**Problem.** Records are positional, a folder's format had to match exactly, and no test opened a folder that an earlier build had written. So the first change to a record would have locked
every cluster out, or misread it, with all tests passing.

| option | verdict |
|---|---|
| Build the old commit in CI, and let it write folders each time | Minutes for a second release build, and it needs the history and the old dependencies for ever. |
| Fixed bytes for each record | Shows that a record decodes, but not that a journal replays, a key comes out the same or a cluster keeps its id. |
| Convert a folder when it opens | Encoded writes are nested in journals and undecided actions, and travel between replicas. |
| **Check in what the release wrote, and finish its runs** | Chosen. Twelve archives take 1.6 MB, of which Skylark under load is 1.2. The tests take about 20 s on four cores. |

A log's segments are 4 MiB of mostly zeros, and three replicas hold much the same, so `xz -9` does well. On a trial folder it gave 1.74 MB, and `zstd -19 --long` 2.00.
`skylark load` stocks 6,000 items before its first checkout, which made most of that folder, so the writer has a small load of its own.

Archived ports would clash between copies, and with other tests. Each copy keeps its ports and takes a loopback network of its own, by a change to `plan.json` and the cluster file alone.
Network namespaces would have changed nothing in the folder, but not every host allows them.

A folder is stamped with the new format as it opens, before any record is written, so that the release refuses it and never meets a variant that it does not know.

## Runs in workers

The archives of `499d1cdc` take 2.4 MB, and have linked Rust only. For workers, `tools/upgrade` has each release's own programs and SDKs write the runs anew, in all three languages, and then stops, kills or backs up the cluster.
Those runs were not archived. They race timers of an hour and follow schedules, so an archive would be another test each time that it is opened later. The test of refusing an older node needs the release's build anyway.
