# A schedule that is changed all the time keeps a distant client's change out

**Open.** Broken promise.

## How it showed

[An independent test of aimed changes](../finds/aimed-changes.md) found it. One client put a schedule eleven times a second. Another, 100 ms away, tried to pause it, and got `Unavailable` after its 30 s.
With under four puts a second, the pause took 0.2 to 0.4 s. Before [changes were aimed](late-try-undoes-schedule-change.md), it took 0.1 s at every rate.

Many writers of one schedule hold each other up too. These are single runs on a busy host, with all requests made at once:

| requests | before | aimed |
|---|---|---|
| 300 equal puts, from one Python client | 0.7 s | 12 s |
| 100 different puts, likewise | 6.5 s | 23 s |
| 200 different puts, likewise | 6.2 s | 157 were `Unavailable` after 30 s |
| 240 commands `tokens create` | 7.4 s | 31 s |

Nothing was lost, and no answer was wrong.

## Cause

The aim is the schedule's version, and every change raises that. So a change acts only if no other comes within one of its client's round trips. Before, only the ingress's own round trip counted.

## Why it is open

No fix has been built. These were rejected by reasoning, since each brings the lost change back:

- The ingress could fetch newer versions once the client's has fitted. But it may freeze just then, and wake after the client's next change.
- A put that changes nothing could leave the version alone. But it must void its own client's earlier tries.

A fix must tell a client's own later changes from a rival's, as with a number for each client in the schedule's row. That changes a record and all the clients. The aims stay, since a lost change is worse than a refused one.

A request without `Tidewater-Aim` is not held up, and is not safe from late tries either.

## Test

`tools/cases/run operator/busy_schedule_starves_far_client`, which is expected to fail.
