# The fixes for the core under strain

An independent test of the fixes for [these finds](strain.md). **It found no bug in the product.**

## Tests that raced with the log

A node now writes each line of its log some time after the event. Fourteen tests of real processes were run with the log's thread delayed by 0.3 s, and three failed:
`logs_can_be_json`, `wrong_tokens_and_frames_are_refused…` and `a_damaged_table_is_rebuilt…`.
They now wait for their lines. So do three more tests, a story and a case that read a log in the same way.

## A node that ended once, for no known reason

`record/paused_node_holds_plan_lock` once found that its node had gone, and that run's output was not kept. The kernel had logged no fault or lack of memory for it.
It did not happen again in 160 whole runs, 371 short ones, or four runs of 8,000 pauses each.

One thing gives the same last line: a SIGINT to the process group of a background job, which the script ignores and the nodes obey. Nothing shows that this is what happened.
The case now starts its cluster in a group of its own. If the node ends, the case still fails, and prints the end of its log.

## What held

Two runs of 45 s rotated tokens under load, through 28 pauses, cuts, and kills of one machine or all three.
All 23,549 confirmed runs kept their results. Afterwards every node refused the 795 revoked tokens, and took the 40 others.

The changes to elections, news of disk space, renewals and abandoned runs were only read.

## Leads

- A crash on a stray thread ends the process about 40 ms after the watchdog logs whom it blames. That line now passes two threads, so a busy host may lose it.
- A revocation does not wait for `plan.json`. A node that is then killed and loses its data folder may take the token until it hears a peer.
- The harness in `crates/tidewater/tests/processes` kills a process group after its leader has been reaped. Where process ids wrap quickly, that group could be another test's.
