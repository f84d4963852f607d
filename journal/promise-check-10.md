# The promises, checked a tenth time

Someone who wrote none of the code checked the release build of **e897bacf**, aiming at what [the ninth check](promise-check-9.md) left out.
Every node and worker was a process of its own, and what clients sent and got back was recorded and judged. The verdicts and findings say nothing about a later commit.

**No run lost confirmed data, changed an outcome or charged twice.** Using the new features by hand found two wrong answers, which are findings 1 and 2.

## What was run

Nineteen storms were judged, with about 49,000 runs, 89,000 more checkouts under the independent judge, and 528 faults and changes. Up to five storms shared three cores, so they say nothing about speed.
Their scripts are not in this repository. A storm may be in several rows.

| storms | what they did |
|---|---|
| chains of backups (7) | Each backup built on the last, on disk or in SeaweedFS, among faults and splits. Of 51 backups, 18 went to S3. 23 commands were killed and run again, and 7 bases were damaged. Every base was then deleted. The last backup was restored onto other machines, which met more faults: three onto four or five, and five or six onto three. |
| what those held | Skylark, `transfers`, and Python or TypeScript workers with schedules, limits' queues, signals and tokens. Two also had sleepers, and large rows that were overwritten and deleted. |
| new addresses (3) | Machines known by name took another address 56 times, often one that a peer had had. Two storms had TLS. |
| full disks (4) | Another program filled one, two or all disks, on tmpfs, ext4 and XFS, during splits and backups. Machines were killed meanwhile, and lost their page cache 28 times. |
| tokens (10) | 423 were made, and most of them revoked, among faults, old disks, upgrades and restores. They were used 21,000 times. |
| upgrades (2) | Two builds served together among faults, with three replicas and with five. `finish-upgrade` refused while a voter was suspended and silent, or had the old build. Just after it succeeded, all were killed, and one returned with the old build and an old disk. |
| five replicas with workers (5) | Rust, Python, TypeScript and mixed workers met faults, planned changes and lost zones. |

As a control, the judge was told that a backup had begun ten seconds later than it had. It then reported the missing runs and signals.

## Findings

| | what happened | promise |
|--:|---|---|
| 1 | **A client can take a schedule's run id.** Start a workflow as `nightly@` and a future time, with any input. That time then never runs with the schedule's input, yet the schedule counts it as started, and none as skipped. | 110 |
| 2 | **A worker's run behind a dead external system shows as `paused`,** and never as `stuck`. So does its metric. The guide's advice for a paused run is to deploy other code. | 58 |
| 3 | A backup with five replicas is restored with three, in silence, if the file is as `init-cluster` writes it for five hosts. That always has `replicas = 3`. `docs/operating/replicas.md` says that a restore cannot change the number. | |
| 4 | A wrong token with a high number, such as `tw999_00`, gets 503 and not 401. By the code, so does one that was made after the backup that a cluster was restored from. | 91 |
| 5 | A node that was silent at a revocation takes requests with that token until it hears, and serves them afterwards. Every such node had been named by the revocation. | 91 |
| 6 | A revocation that is sent again gets 404, and the command exits with 1. | 60 |
| 7 | If the answer to the upload of `manifest.json` is lost, the next try gets 412. `backup` exits with 1, and again when it is repeated, although the backup is whole. | 60 |
| 8 | Each change of a token leaves a layout in every node's memory. Twelve rounds of tokens for 100 clients took a node from 16 MB to 214 MB. | 102 |
| 9 | A change of a token can make a backup try again, saying that "the cluster has just grown". | |
| 10 | TypeScript ignores a workflow's mistyped option, so `limits` for `limit` sets none. Python accepts `per` with no `rate`. | |
| 11 | `schedules delete` with a mistyped id, and `workflows signal` to a run that has ended, exit with 0. `workflows resume` says "It is running" of a run that pauses again at once. | |
| 12 | No SDK's client can kill or resume a run, or read limits or trouble. `docs/reference/http.md` leaves out the Rust client's schedules, views and signal-with-start. | |

Other bad input to searches, schedules and signals was refused, with a clear error over HTTP. Escape codes in an application's text stayed text, in the commands and in the log.

## Every run that failed

1. **Three storms saw revoked tokens served,** 27 times: finding 5. The guide admits that silent nodes hear late, so later storms only counted this, and saw it 13 times more. They still fail on any other node.
2. **The same three reported that no place under a limit was free after a restore.** The script had sent its probes with the old cluster's token. Two of the three were run again with their seeds, and held.
3. **One of them also saw two runs of a schedule overlap.** The first run's last call came just as a worker woke from a pause of 11 s, and the script's `resolve` did not close the call as it must. It does now, and has since refused one late call.
4. **Two storms were not judged,** by the script's mistakes. One met an exception in the judge. In the other, two SeaweedFS servers shared their fixed sockets in `/tmp`, and one lost objects. `backup` failed with the server's error, and never claimed success.

## The verdicts

*Held* means that these runs did not break it, and no more. The numbers are those of the [sixth check](promise-check-6.md#the-verdicts).

| promises | verdict |
|---|---|
| 1–6, 8–11, 15, 17, 18, 20–26, 28, 30, 32, 36, 37, 62, 64, 68, 71–76, 79–83, 90, 107, 109, 111 | Held. Few runs were rolled back, so rollback was only lightly tried. |
| 46, 112 | Held, but the order of warning and refusal was not judged. `up` cannot always start on a disk with no room at all. |
| 57, 92 | Held in one run by hand: readiness, a name that does not resolve, renewed certificates, and another machine's certificate put in by mistake. |
| 77 | No timer was early or fired twice. Lateness was not judged. |
| 110 | Held through faults and restores. **Broken** by finding 1. |
| 58, 60, 91, 102 | **Broken** as the findings say. |

**Not checked:** every other number; rates over 800 a second; shards over some tens of megabytes; the figures for ten million runs; the console; nginx and the chart; `--listen`; expiry on a full disk.
The Rust client was only read.

## The models of five replicas

`4cb88d51` narrowed two searches of a whole move. They have no ordinary election, and no bad disk or recovery election until the leader has logged the removal.
That is fair for their question, which is whether former members can restart the shard: each still finds the loss when its safeguard is taken away.

But they were the only searches in which the *promotion* of a sixth voter met an election or a bad disk. The search of the removal begins after it.
So the checker searched `with_one_election(between(Members::FIVE, Members::SIXTH_CONFIRMED))`. It holds, in 5.1 million states with majorities and 5.4 million with joint quorums.

No search of five has a move that a second leader finishes, followed by a recovery election. Nor has any a disk that goes bad before the removal and another after it. The searches of a move with faults are too long for CI.
[The changes to tests](test-changes.md#a-readers-verdicts-on-the-changes-since-e87e6f17) have their own verdicts.
