# What the manual says that is untrue of commit `daa18448`

The numbered finds are in [the test of the operator's tools](operators-manual.md). For each row, the code has since been fixed or the sentence corrected. A corrected sentence is no fix: the product does as it did. [A second reading](operators-fixes.md) judged each correction.

## Untrue or misleading sentences

| page | it says | evidence | true would be |
|---|---|---|---|
| schedules.md | "Each command is safe to repeat." | `schedules trigger greeter/greet s` twice started `s@manual-…915` and `s@manual-…087`. The page does not mention `--trigger-id`. | Each command is safe to repeat, but `trigger` only with `--trigger-id`. Without it, each try starts a run. |
| schedules.md, history.md | A schedule shows as a run of `.tidewater/schedule`, and the filter `workflow` finds runs "of `SERVICE/NAME`". | `workflows list --workflow .tidewater/schedule` exits with 1, "no workflow is named". So does `.tidewater/change-schedule`. `show` and `kill` take the name. | `--workflow` cannot select these runs. |
| runbook.md | "The exit code is … 2 for a mistake in the command". | Exit 1 for `--since 1H`, `--workflow checkout/checkout/`, `--time-zone +02:00`, and `--dir` on a folder with no cluster. Exit 2 for an unknown flag, and for `drain M1`. | 2 is for a mistake that the command finds itself, such as an unknown flag or machine. A value that the cluster refuses gives 1. |
| runbook.md | `TIDEWATER_LOG`: "`info` (the default)". | Set but empty, as by `TIDEWATER_LOG=$UNSET`, it left a node's log empty after a start. `warning` gives `info`, and `TIDEWATER_LOG_FORMAT=JSON` plain text, both without a word. | Add: an empty value hides the `info` lines, and an unknown value is ignored. |
| zones.md | "There `up --leader-zone` also changes the leader zone of a cluster that it resumes." | `up --dir D --leader-zone z1` on a cluster with zones exits with 2, and asks for `--zones`. | There `up --zones N --leader-zone ZONE` also changes … |
| zones.md, starting.md | With three zones the cluster outlives one, and no two replicas share a rack. | Find 1. | Add: names are compared exactly, so a space after a comma, a carriage return or a capital makes another zone or rack. |
| backup.md | "begin the list at `began_micros` in the backup's `manifest.json`". | `jq .began_micros manifest.json` gives null. | … at `.backup.began_micros` in … |
| backup.md | "Either way, `[shards]` gives the number that each service *began* with." | Find 4. A restore needs no line for a worker's service, and one stops an emptied machine. | … that each linked service began with. Leave the workers' services out. |
| backup.md | "A refusal changes nothing." | Find 6. | Add: the secret is read last, so check its mode first. |
| backup.md | `restore:unmatched` "shows each listed id that no run has had since". | Finds 2 and 3. `workflows show` and `--state failed` do not find such an id either. The command stops at 100 ids, and says so only on standard error. | Add: give no other filter than `--workflow`, and a `--limit` above the number of ids that `restore` printed. |
| backup.md, security.md | The clients' tokens come "only with `--keep-tokens`". | Given on one machine of three, every `restore` succeeded with the same mark. The machines then refused one another, and `init` waited with "no answer from m1, m2; start `up` there, with the same file". | Add: give it on every machine or on none. |
| starting.md | "Add space, or shorten the retention. New workflows are accepted again within a second of there being room." | Find 7. From 8 hours to 1, a run of about 4 hours ago was kept for about another hour of the shard's time. | A shorter retention frees space only at the next pass through the ended runs, up to an eighth of the old retention later: 21 hours by default. |
| starting.md | "Off loopback, `init-cluster` … refuse[s] a host that is in two domains." | It wrote files for `a.example,a.example.,b.example` and `fd00::1,fd00:0::1,fd00::2`. | … a host that is written in the same way in two domains. |
| starting.md | `init-cluster` "writes the cluster file" from a list of hosts. | `"127.0.0.2, 127.0.0.3, 127.0.0.4"`, and a list with a final comma, exit with 0. The second counts four machines. Every `up` then refuses the file. | Add: write no space or final comma. Only `up` checks the hosts. |
| history.md | A page is `incomplete` if thousands of runs have ended, or a home's clock is over a minute behind. | On an idle cluster, `--since 2027-01-11`, which was tomorrow, prints that warning. A local time east of UTC with no offset is often in the future too. | Add: or if `since` is over a minute in the future. |
| history.md | `since` and `until` take a timestamp, a date, an age or microseconds. | `19:00:00` is taken as an age of 19 hours, and `00:00:01` as one second. `2027-01-10T02:00[Europe/Paris]` is taken as 02:00 UTC. Neither is refused. | Add: a time of day alone counts as an age, and a zone's name is ignored. |
| history.md | Only "a child's outcome that is kept beyond the retention" is found only by its id. | Past the retention, 200 old runs were there for `GET`, and 146 were listed. | Any outcome that is past the retention may be missing from listings before it is deleted. |
| security.md | After a machine is lost to an attacker: "replace the secret, delete `cluster.certificates`, …". | Two tokens from `tokens create` still got 200 after the secret was replaced. An attacker with the secret can create such tokens. | Add: then run `tokens list`, and revoke every token, since those outlast the secret. |
| growing.md | `drain MACHINE`, `undrain MACHINE`, `decommission MACHINE`. | Find 5. | Add: a machine's name must have no space. |

Outside these pages, and by reading only: `docs/reference/http.md` says that a route's task that never yields "holds up that ingress until its node is restarted", and links to a known issue that is gone. `CHANGELOG.md` says that the node restarts after 15 s.

## What was read

In full: `README.md`, and `docs/{tour,starting,operating,growing,stopping,backup,security,history,schedules,monitoring,node,replicas,zones,http,known-issues}.md`.

A script checked every link, anchor and path of the first fourteen, the functions that the tour names, and the README's counts of known issues. All were right. The metrics in `monitoring.md` all exist.
The figures and constants of `node.md`, the tables of limits in `security.md`, the thresholds in `monitoring.md` and the README's measurements were read, and not checked.

## What was run

| area | commands |
|---|---|
| Starting | `up` on one host, with `--zones`, `--replicas 5`, `--shards`, `--retention-hours` and `--config`; `init-cluster`; `init`, also with `--config --unattended`; `certificates`; the log's variables |
| Watching | `status`, `counters`, `limits`, `workers`, `services`, `stages`, `incidents`, `recoveries` and `recovery-graph`, each also with `--json`; `/metrics` through `promtool`; `/healthz`, `/readyz`, `/v1/timelines`, `/v1/cluster/founded` |
| Runs | `workflows list`, `show`, `timeline`, `signal`, `view`, `cancel`, `resume`, `kill` and `kill --abandon` |
| Schedules | `schedules put`, `list`, `show`, `trigger` and `delete`; `pause` only on a deleted one |
| Tokens | `tokens create`, `list` and `revoke`, also with `--after-s` and `shared`; `worker-token`; a change of the secret |
| Growing | `grow --shards` and `--config`, `drain`, `undrain`, `decommission`, `rebalance`, `restart --rolling` and `--machine`, `finish-upgrade`, a new host under TLS |
| Backups | `backup`, also with `--base`; `restore` with lists, `--uncalled`, `--machines`, `--config` and `--keep-tokens`; the page's `jq` command for Skylark's log |
| Overrides | `override` and `override --all`, on a healthy cluster only |

Not run: `cargo run -- demo`, `cargo test`, the tour's simulator command, S3, `--hard-links`, traces, the systemd unit, the chart, fuzzing, Schemathesis, `cargo deny`, and the recoveries from halted, stopped or diverged replicas.
