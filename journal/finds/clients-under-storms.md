# The SDKs' clients under storms, with listings and restores

An independent test of commit daa18448, by a record of what the three SDKs' clients were told. Paths under "Cause" begin at the repository's root. Each script uses its folder's `lab.py` unchanged.

## 1. A try that an SDK's client has given up undoes a later, confirmed change of a schedule

- **Kind:** loss.
- **Promise:** P6, P31, P169 and P173. docs/reference/http.md lists changes to schedules among the requests that "must not act after their client has given up". journal/schedules.md says that a `pause` which has timed out cannot act after the `resume` that follows it.
- **Trigger:** one machine freezes for some seconds, with a `putSchedule` unread, and does not get the client's reset. There is no proxy. The client goes to the next ingress by itself, and is confirmed. It then puts another input, or deletes the schedule, and is confirmed again.
- **Got:** when the machine wakes, the schedule has the old input again. A deleted schedule comes back. No client is told.
- **Cause:** `ScheduleHandle::change` (`crates/tidewater/src/schedules.rs`) is a compare-and-set, but the ingress reads the version, and does so only when it gets to the request. So a late try reads the newest version, and wins.
  Its one other guard is `look_for_a_hang_up`, which sees nothing. The fix in `unheard-hang-up.md` covers only orders: `gives_one_order` (`http/clients_aim.rs`) leaves out `/v1/schedules`, and no age is compared.
  The known issue about late tries needs a proxy, names no schedule, and advises an SDK's client.
- **Fix:** let the version be the aim. Answer `Tidewater-Aim: none` with a 428 that has the version, and refuse an older one.
- **Repeated:** 6 of 6 with the TypeScript client, two of them with `--delete`, and 1 of 1 with Python's. The controls, in which the reset arrives, pass.
  Rust's client was not tried; by reading, the PING of HTTP/2 protects it. A cut with no freeze did not show it in 3 tries, and nor did the storms.
  The nodes of `6fd6bd7e` show it with today's client, but not with their own, in 2 tries. That client closes plainly, so its kernel probably sends the close again in time. A reset is sent only once.
- **Line,** in `workers`: `late-try-undoes-schedule-change	loss	late-try-undoes-schedule-change.py	20`

## 2. A kill that is rolled back still takes the run's permits

- **Kind:** wrong. With `--waiter` it is a hang.
- **Promise:** P178, P4 and P63. docs/coding/rate-limits.md: a limit "holds across the cluster and through outages".
- **Trigger:** a run is killed while one of its results is unsaved. That service's nodes die, and within 5 s the kill is rolled back with the result. The kill's client has given up with no answer, and does not send it again.
- **Got:** the run goes on, but its ticket is gone. If it held the permit, a second run gets in beside it, under a limit of one.
  If it was waiting, it still waits 20 s after the permit is free, and `limits` shows no holder and no waiter. Nothing in the code would wake it.
  A storm found it first, with three runs inside a limit of two. There the operator did repeat the kill, and the limit was passed before that took effect.
- **Cause:** `forfeit_permits` (`crates/protocol/src/shard/workflows/killing.rs`) is to start `.tidewater/forfeit-permits` "once the killed run's end is durable", and waits with `Then::Ask`.
  But `pass_barrier` (`shard/leader/dispatch.rs`) carries out an `Ask` whether its tag was saved or lost. The forfeit has no dependency on the kill, and the ticket's id is the same after the rollback.
  It came with the fix in `killed-run-keeps-permit.md`.
- **Fix:** give the forfeit a `Then` of its own that acts only if the tag is durable, as `BeginRecalls` does.
- **Repeated:** 4 of 4, and 4 of 4 with `--waiter`. Both controls, with the same crash and no kill, pass. The script misses the bug if the nodes take over 5 s to restart.
- **Lines,** in `speculation`: `undone_kill_takes_permit	wrong	undone_kill_takes_permit.py	35` and `undone_kill_strands_waiter	hang	undone_kill_takes_permit.py --waiter	45`

## 3. The Python and TypeScript clients hide that a listing is incomplete

- **Kind:** wrong.
- **Promise:** P186. docs/operating/history.md says that a page which may miss runs has `"incomplete": true`, and that the clients have the search as `runs`. `listing-misses-runs.md` says that runs are missed "no longer in silence".
- **Trigger:** thousands of runs end between two pages of `runs()`. The script holds up the request for the second page while 14,000 runs are cancelled. No node fails.
- **Got:** about 8,434 of the 14,000 runs, with no exception, warning or flag. The cluster had marked the page.
- **Cause:** `AsyncClient.runs` (`sdks/python/src/tidewater/_client.py`) and `Client.runs` (`sdks/typescript/src/client.ts`) read only `workflows` and `next`. They drop `incomplete`, and `silent` too. Rust's client and `workflows list` pass both on.
  So for these clients the known issue about a slow clock is silent as well.
- **Fix:** raise an error, or log a warning and flag the list. The script accepts any of these.
- **Repeated:** 5 of 5 in Python, and 1 of 1 with the TypeScript client in its place. The control, in which the runs end first, passes.
- **Line,** in `python`: `client_hides_incomplete_listing	wrong	client_hides_incomplete_listing.py	30`

## What held

The load of `record/storm.py` was sent through the clients of all three SDKs, to linked Rust, Python workers and TypeScript workers. Kills, resumes and the final reads went by plain HTTP.
Paged listings, backups, orders that are given up, and faults of the clients' own links were added. After the storm, one backup was restored with the external system's log, and read.
A new checker of 28 rules judged the clients' answers, the listings and the restores. It caught all of eight forged records. `storm_check.py` judged the same records.

**28 storms had 1,041 faults, 968,000 requests, 602,000 calls of an SDK and 8.9 million cases of the rules. One broke a promise anew, which is find 2.**

| what | count |
|---|--:|
| storms with splits and moves | 18 |
| runs that were rolled back | 4,289 |
| starts, signals, with-starts, cancellations | 186,808; 79,507; 29,974; 20,701 |
| queries, views, histories | 74,691; 44,458; 14,626 |
| listings, and the runs that they had to have | 16,786; 535,345 |
| backups made, and restored | 170; 27 |

- With a clock 100 s behind, three listings had a run twice: as running, and then as ended. Their pages said `incomplete`. The cause is that of `listing-misses-runs.md`, which mentions only missed runs. The checker now allows it.
- Four more storms failed by faults of the harness, which were traced and mended. Three had two overlapping senders of one order, and pass when judged again. One stopped resuming its paused runs, since `mend` in `storm_loads.py` finds "ended" in "mended".
  That storm and the one of find 2 also read a restored run after its rows, which is mended too.
- Ten backups failed during faults: six with exit 4, three at the harness's limit of 40 s, and one with exit 1, during which a machine's folder was emptied.

## Leads

- By reading, `POST /v1/cluster/tokens/revoke` has the flaw of find 1. It picks a client's tokens when it gets to the request, so a late try would revoke the token that was made next. A late `create` would make a token that nobody has.
- Find 1 with `pause`, `resume` and `trigger`, and behind a proxy, where Rust's client should be open to it too.
- Find 2 with a limit on a workflow or on an effect's calls, and with a rate.
- Find 3 with no delay at all, on a cluster that ends tens of thousands of runs a second, or with large outputs, which shorten the pages.
- The storms had no TLS, no limit on memory, no deploy, and no fault during a restore.
