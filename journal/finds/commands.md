# The operator's everyday tools

Against commit `e8416c4f`, worst first. Each script belongs in `tools/cases/operator`, and uses its `lab.py` and `fleet.py` as they are.
Each showed its bug 4 times of 4, and passed with `--control`. None lost data or gave a client a wrong answer. Paths are in `crates/tidewater/src`.

## `init --config` sends the operator's token in clear (security)

- **Promise.** docs/operating/security.md: off loopback a cluster has TLS, and "the operator's commands … follow by themselves".
- **Trigger.** `init --config` starts before any machine's name resolves. **The Helm chart's Job does that in a plain installation:** in one unchanged run of `tools/kubernetes/rollout.py`, its first pod logged `http://tw-2…:7001` for 30 s. That test passes because the Job starts a second pod.
- **Got** `Authorization: Bearer` and the operator's token in plain HTTP, to every machine, at each try. It is read from the wire. After 30 s the command exits with 4. That token cannot be changed without a stop of the whole cluster.
- **Cause.** `operator/init.rs`, `init_by_file`, sets `plan.tls = plan.is_exposed()` once. `Plan::is_exposed` passes over addresses that are unresolved.
- **Also.** The same line makes it speak TLS in vain to a cluster that has `--no-tls` (run once).
- **Fix.** Count a name that does not resolve as off loopback.

`init_sends_token_in_clear	security	init_sends_token_in_clear.py	40`

## With one machine dead, a rebooted machine never writes `cluster.json`, so its workers cannot start (hang)

- **Promise.** docs/operating/runbook.md, "A suspended replica": "The other two can then restart without it, even both at once". P23: the file appears once requests are taken. P26: with any one machine down, every request ends.
- **Trigger.** One machine of three dies, and is suspended. The others reboot. Their workers are given the cluster's folder, as docs/operating/workers.md allows.
- **Got** `/readyz` at 200 and orders accepted with 202, but no `cluster.json`. Each worker exits with "neither the folder of a running cluster nor its `cluster.json`", so no order ends.
- **Cause.** `Up::prepare` removes the file, and `up/readiness.rs`, `Waiter::obstacle`, waits until every shard is *caught up*, which none can be while the third is away.
  Until then `Supervisor::reap` also ends `up` if any child exits (read, not run).
- **Fix.** On a machine that has joined, publish once its own nodes are ready.

`no_cluster_json_beside_dead_machine	hang	no_cluster_json_beside_dead_machine.py	45`

## A setting that is appended to the cluster file is ignored in silence (promise)

- **Promise.** docs/operating/starting.md: settings "may change from one start to the next", and of `machines`, `[shards]` and `[nodes]`: "`up` refuses an edit here".
- **Trigger.** `echo 'retention_hours = 2160' >> cluster.toml` for a cluster that exists, and a restart. The file that `init-cluster` writes ends in `[nodes]`, so the line lands there.
- **Got** no word from `up`, and 168 hours in every shard. So an id that the operator believes kept for 90 days could run, and charge, again after seven. The script reads the leaders' figure, and does not wait for that.
- **Cause.** `cluster/file/mod.rs`, `check_against`, walks only the names in `[shards]`.
- **Also.** `up` and `grow` accept a changed count in `[nodes]`, and `up` accepts a machine's removal from `machines` (each run once).
- **Fix.** Refuse a name in `[nodes]` that is no service, and say so if it is a setting's.

`appended_setting_is_ignored	promise	appended_setting_is_ignored.py	10`

## `certificates` replaces sound certificates with ones that nobody accepts (promise)

- **Promise.** docs/operating/security.md: "It keeps the authority, so machines that have not changed need nothing new", and "You may put files from an authority of your own under the same names".
- **Trigger.** `authority.pem` and `authority.key` are the operator's own, and `certificates` is run, as for a new machine.
- **Got** exit 0, with every machine's certificate and key overwritten. After a start with them, commands fail with `UnknownIssuer`.
- **Cause.** `cluster/certificates.rs`, `issue`, takes the issuer's name from `authority_params()`, and not from `authority.pem`.
- **Fix.** Read the issuer from that file, and verify each certificate before writing any.

`certificates_spoils_own_authority	promise	certificates_spoils_own_authority.py	10`

## A renewal that was refused is installed all the same (promise)

- **Promise.** docs/operating/security.md: "If they cannot be used, the log says why and the old ones stay, but the node would not start again with them."
- **Trigger.** A machine gets an `authority.pem` that does not fit its certificate.
- **Got** "the old ones stay in use" in the log. But `DIR/certificates/authority.pem` is overwritten. Commands on that machine exit with 4, and clients that trust the file named in `cluster.json` fail.
  A node that is then killed does start with those files, and can link to nobody (run once).
- **Cause.** `cluster/renewal.rs`: `load` copies the files before `watch` calls `checked`, and `load_and_watch` never calls it. This is what is left of [unusable-certificate](../bugs/unusable-certificate.md).
- **Fix.** Call `checked` in `Certificates::copy_to`.

`refused_authority_is_used	promise	refused_authority_is_used.py	10`

## A host that is typed twice is two failure domains (promise)

- **Promise.** docs/operating/starting.md: "Each rack, or each host without one, is a failure domain, and no two replicas of a shard share one. There must be at least three domains." P25.
- **Trigger.** `init-cluster 10.9.0.1,10.9.0.1,10.9.0.3`.
- **Got** a cluster that serves, with `status` all `ok` and no warning. One host has a majority of every shard, so work can be confirmed from that host alone.
- **Cause.** `Machine::domain`, in `operator/init_cluster.rs` and `cluster/file/mod.rs`, falls back on the machine's name. `ClusterFile::hosts` refuses only a repeated name.
- **Fix.** Off loopback, refuse or warn of two machines in use that have one host and different domains.

`one_host_is_two_domains	promise	one_host_is_two_domains.py	10`

## A decommissioned machine raises alarms for ever (promise)

- **Promise.** docs/operating/growing.md: "To retire the machine for good, `decommission` it and switch it off." docs/operating/console.md: the top of each page has "what needs attention".
- **Trigger.** Just that. Every replacement of a machine ends so.
- **Got** `tidewater_node_up … 0`, which is the condition of `TidewaterNodeDown`. In Chromium every page has "1 problem: No answer from node-3 on m3". No command clears either.
- **Cause.** `http/operator/watching/metrics.rs`, `Scrape::new`, and `overview.rs` list every node of the layout, and do not know which are decommissioned.
- **Also.** If the retired machine is the first, every `up` goes on saying that the console is at its address (`Supervisor::announce`).

`retired_machine_alarms_for_ever	promise	retired_machine_alarms_for_ever.py	25`

## With racks, every report gives the rack's name as the machine's (promise)

- **Promise.** docs/operating/runbook.md: `incidents` says "which machine". docs/operating/monitoring.md: nodes are labelled with their `machine`.
- **Trigger.** Hosts are written `HOST@RACK`, and m4 dies.
- **Got** the machine `rack1` in `status`, the metrics, the console and the incident. None names m4, which is what `drain`, `restart --machine` and `decommission` take.
  A power cut reads "node-0 and node-3 on r0, node-1 and node-4 on r1 and r2 went down" (seen on `6fd6bd7e`).
- **Cause.** `ClusterReport::new`, `Scrape::new`, `overview` and `IncidentReport::new` read `layout.machines`, which holds domains. The machine is in `Topology::places`.

`rack_is_called_machine	promise	rack_is_called_machine.py	10`

## `workflows kill` says "It has failed" of a run whose charge is still open (promise)

- **Promise.** docs/coding/stopping.md: the run is `killing` until each step is closed, and only then fails.
- **Trigger.** The gateway is silent, and the kill is run again, as it advises, after 10 s.
- **Got** "It has failed: it has waited 12 s for step 7 `payment/charge`" on standard output. The exit code and standard error are right, and contradict it.
- **Cause.** `operator/workflows.rs`, `One::kill`, looks at `reason` before `is_killing`, and a stuck run has a reason.

`kill_says_failed_too_soon	promise	kill_says_failed_too_soon.py	20`

## A rolling restart is said to have put outside calls at risk (promise)

- **Promise.** P87: a handover or a stop closes no call. docs/operating/console.md: `calls_at_risk` names the shards whose calls may have been closed.
- **Trigger.** `restart --rolling` on an idle cluster of four. It depends on when leaders are handed back, so list it as `by chance` while it is open.
- **Got** "m3 was stopped on purpose … Steps whose outside calls were under way on payment/1 may have failed." In one run, another of its incidents had the impact `outage`.
- **Cause.** `http/operator/watching/incidents.rs`, `IncidentReport::new`, excuses only leaders that were stopped in that same incident. A node that hands a shard back meanwhile counts as having lost it unannounced.

`planned_restart_blamed_for_calls	promise	planned_restart_blamed_for_calls.py	30`

## What held

- **Random commands under load,** 12 runs of 100 s with TLS, over racks, zones and dedicated nodes: drains, decommissions, growth, replacement of live and dead machines, splits, leader zones, rolling restarts, tokens and power cuts.
  About 31,000 checkouts, none charged twice. Samples of 200 were read back unchanged in ten of the runs. No command gave up, and every ingress refused a revoked token at once.
- **Replacing** a whole dead zone, two dead of five replicas, and all three machines at once, each followed by a power cut with one folder emptied.
- **`/readyz`:** 49 times, the next machine was stopped, killed or emptied as soon as the last was ready. All 196 requests succeeded.
- **Four rolling restarts with renewed certificates** failed none of 14,167 requests, from clients that do not retry.
- **Counts of runs** in the metrics and in `workflows list` were exact for 1,320 runs, through two splits, kills, cancellations, a restart, a crash and a drain.
- **Incidents** gave the outage to within 0.2 s of what clients saw, for five kinds of fault.
- **The console's** signal, cancel and kill reached the right run, and no other, for eight ids with `+ % / ? # & \ <`.
- **The Helm chart:** a machine was added as the guide says, and the pods were rolled again after a decommission. All 725 requests succeeded.
- **The cluster file:** 21 of 27 variants were read, and six were refused with their line. IPv6 hosts work with TLS.

## Leads not followed

- Two `restart --machine` commands that start in the same instant stop both machines together. Shards stalled for 594 ms, and no request failed (run once).
- `init-cluster` exits with 0 for hosts that `up` refuses. `10.0.0.1, 10.0.0.2, 10.0.0.3`, unquoted, makes five machines, two with empty hosts.
- A node whose `/readyz` is first asked while one of its links is cut says that it "has not caught up yet", though it had.
- With zones, racks and dedicated nodes, a ninth machine twice got no replica from `grow`. There were few shards.
- A schedule whose own run was abandoned shows a `next` time in the past, and `status` says nothing.
- A `helm upgrade` that changes only a setting in the cluster file leaves the pods' template as it is, so no `up` reads it (read, not run).
- `POST /v1/cluster/restart` does not look for a hang-up (read, not run).
- Not tried: changing the authority or the secret, certificates that expire while nodes run, a real Prometheus, and replacing a volume under Helm.
