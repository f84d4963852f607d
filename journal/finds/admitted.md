# What the records suspect, shown on real processes; backups through S3; the next upgrade

Commit 6fd6bd7e. K-numbers are rows of [known.md](known.md). All ten that were tried reproduce. Each case showed in 3 of 3 runs or more, and its control passes, unless it says otherwise.
The scripts build `depot.rs` on the unchanged library, and run one `up` for each machine. Those for S3 install SeaweedFS with `micromamba`.

| case | row | breaks |
|---|---|---|
| untagged_list_drops_field | K10 | the documents |
| restore_uses_unchecked_read, upload_is_not_checked | new | the documents |
| override_ignores_hung_disk | new, beside K68 | the documents |
| log_cut_short, log_tail_zeroed, newest_log_file_deleted | K2 | only the brief: the documents allow one bad disk |
| two_old_disks, old_pair_answers | K1 | only the brief, likewise |
| schemaless_handler_drops_field, backups_share_damage, zone_lost_during_move | K11, K12, K70 | a headline that the documents take back elsewhere |
| varied_poison, rot_halts_rebuild | K38, K81 | no sentence of either, but no guide warns of the outcome |
| hung_disk_then_restart, suspended_replica_cannot_help | K68, K66 | neither: they are documented waits |

## untagged_list_drops_field (loss, K10)
- **Promise.** values.md, rule 2: "A value is read only if the type keeps every filled field". The same page offers untagged enums.
- **Trigger.** No fault. An order's lines are an untagged enum of two kinds of list. Build 2 adds `is_gift` to the second kind, and fills it in 15 lines. The order has an `is_gift` of its own, also true. Build 1 rewrites the row.
- **Expected** the step to wait. **Got** success, and no line is a gift any more. If the order's own field is false, the step waits and nothing is lost.
- **Cause.** `sdks/rust/src/value/dropped.rs:112` does not try a field in the whole value if the same name and scalar are written anywhere. In an excerpt, the line reads as the first variant, which has the field.
- **Fix.** Count a field as written only at its own path, and try one field of each missing path in the whole value. Past the budget, refuse.

## restore_uses_unchecked_read (wrong, new)
- **Promise.** backup.md, "Making a backup": its checksums "reveal damage". The code's own comment: "No part comes from a file whose checksum is wrong."
- **Trigger.** A sound backup is restored from a bucket, and one bit flips in one download. That takes plain HTTP, or a faulty server or proxy.
- **Expected** a counter of 157, or a refusal. **Got** exit 0, `status` ok, and **357**. Each node is filled from a download of its own, so the answer depends on which replica leads. The same flip one download earlier is refused.
- **Cause.** `crates/tidewater/src/operator/backup/files.rs:118` opens the shard's file twice. It hashes the first read, and uses the second. A folder is read twice too, as is a base's file.
- **Fix.** Read once, and parse the bytes that were hashed, as `Chunk::read` does.

## override_ignores_hung_disk (hang, new)
- **Promise.** guarantees.md, "Several faults in one shard", first row, which names "if only its disk hangs": the shard stops until the first returns, "or an override".
- **Trigger.** m2's syncs hang. A minute later m1 is stopped and started. The operator overrides.
- **Expected** service. **Got** 503 still. `override --all` exits with **0** and "Overridden: 0 shards", also with `--even-in-doubt`. By name it says "has a leader, and was left as it is". It helps once m2 is killed.
- **Cause.** m2 answers heartbeats, so m0 stays leader and commits nothing. A leader steps down only for its own disk (`crates/protocol/src/replication/consensus/hung_disk.rs:55`), and `crates/tidewater/src/operator/overriding.rs:99` passes over shards that have a leader.
- **Fix.** Let an override depose a leader whose commits have stalled. Until then, exit with 1 and name the node to stop.

## upload_is_not_checked (promise, new)
- **Promise.** backup.md, "Making a backup": the command "exits with 0 only once the backup is whole and durable".
- **Trigger.** One bit flips in one upload, over plain HTTP or behind a proxy that ends TLS.
- **Expected** another try, or a failure. **Got** exit 0, and a backup that `restore` refuses as damaged.
- **Cause.** `crates/tidewater/src/operator/backup/bucket.rs:73` sends no digest, and a signed URL does not cover the body. The same holds for the manifest.
- **Fix.** Send `Content-MD5` or `x-amz-checksum-sha256` with each put, and try again on `BadDigest`.

## log_cut_short, log_tail_zeroed, newest_log_file_deleted (loss, K2)
- **Promise.** The brief: "Never lose data that was confirmed as saved". guarantees.md, "What they rest on", excepts a second bad disk.
- **Trigger.** m2 is down for a second or two. The other two confirm a run and lose power. Both logs lose their last 400 bytes, or have zeros there, or lose their newest file and `ended-`.
- **Expected** a count of 21, or a halt. **Got** 20, with `status` all ok. With one harmed log, 21. On ext4 it showed in 8 of 9 runs; why one with zeros kept 21 is not known.
- **Cause.** `crates/storage/src/log/recovery.rs:49`: only a later flush or `ended-` vouches for a flush, so nothing vouches for the last ones.
- **Fix.** Two forms can be seen: a segment that was made at 4 MiB and is now shorter, and a missing `ended-`, if the mark says that there must be one. Zeros in the last flush cannot be told from a crash.

## two_old_disks (loss), old_pair_answers (wrong), K1
- **Promise.** The brief: "A node that comes back with an old or empty disk catches up before it votes or answers." guarantees.md says so in promise 8, and then excepts a second bad disk.
- **Trigger.** Two nodes get back copies of `flush-log/` from ten runs before, and the third was down for those. Or the copies are of whole folders, from a time when m2 was suspended, and m2 has every run but is paused.
- **Expected** a count of 20, or a refusal. **Got** 10, in the first case with `status` all ok. With one old disk: 20, and a refusal.
- **Cause.** `crates/protocol/src/replication/recovery/candidacy.rs:142` sees a loss only in others' reports. In the second case the old disks say that they are a pair, so they do without the sound replica.
- **Fix.** None for the first, short of a witness on other disks. The second is the price of restarting without a suspended replica, and the documents should say so.

## schemaless_handler_drops_field (loss, K11)
- **Promise.** worker-protocol.md: "No filled field is dropped." sdks/typescript/README.md, "Values", takes that back: "With no schema nothing is checked".
- **Trigger.** No fault. Build 2 fills `note`. A TypeScript worker of build 1 writes the row anew from the fields that it knows.
- **Expected** the note to stay. **Got** `{"count": 2}`. With a schema the step waits, and the note stays.
- **Cause.** `sdks/typescript/src/schema.ts:36`. Without a schema, a forgotten field looks just like one that is removed on purpose.
- **Fix.** Require a schema for a row, or an explicit word that it is unchecked.

## backups_share_damage (loss, K12)
- **Promise.** backup.md, "Only what is new": "Every backup stands alone". "Limits" takes that back for damage.
- **Trigger.** Three backups on one disk, each on the one before. A bit flips in a file of the oldest, which is then deleted.
- **Expected** the other two to restore. **Got** both refused. Without `--base`, both restore.
- **Cause.** The hard link at `crates/tidewater/src/operator/backup/location.rs:77`.
- **Fix.** Copy unless links are asked for, or give the limit beside the headline.

## varied_poison (security, K38)
- **Promise.** faulty-code.md: peers "*quarantine* that code so that the next leader does not run it". Its table limits that to "the very same input".
- **Trigger.** A handler overflows its stack on some inputs. One client sends 40 variants a second for 30 s. No machine is down.
- **Expected** another client to be served. **Got** 118 to 120 of its 120 runs late or refused, and over 300 restarts. **The outage outlasts the client:** 90 s after its last request the nodes were still crashing on the runs that had been accepted. The same input 1,200 times costs one restart.
- With a tiny state on tmpfs, four variants a second made no run 5 s late, nor did one a second with a machine down. Each cost a restart. A stranger's route was not tried.
- **Cause.** A verdict is for one input (`crates/protocol/src/quarantine.rs`), and nothing counts verdicts.
- **Fix.** After a few verdicts on one handler in a minute, pause the runs that call it, or refuse that token's starts.

## zone_lost_during_move (hang, K70)
- **Promise.** zones.md, first lines: "With three zones, the cluster goes on when one is lost". "When something is lost" excepts a move.
- **Trigger.** A machine is drained to another of its zone, and the zone is lost while a shard has four voters. Syncs of 100 ms widen that moment.
- **Expected** the other two zones to serve. **Got** no leader for that shard. **The override refuses too.** Starting the zone's two machines on empty folders, as its message advises, brought the shard back (1 run).
- **Cause.** `crates/protocol/src/log/quorums.rs:52` uses joint quorums only if the two voters share a failure domain.
- **Fix.** Use them if the two share a zone.

## rot_halts_rebuild (hang, K81)
- **Promise.** runbook.md: an empty disk needs nothing of the operator, and "One such disk in a shard's three is safe". Strictly this is two bad disks, but nothing shows the first.
- **Trigger.** A bit flips in a running leader's table. A minute later, with `status` all ok, one follower comes back empty.
- **Expected** a rebuild. **Got** `HALTED`, though the third replica is whole. If the leader restarts after the flip, all is well.
- **Cause.** `crates/storage/src/store/inspection.rs:22` reads the tables once, after a start.
- **Fix.** Repeat the inspection, and have `status` give its age. This case passes only if it comes round within a minute, or if a whole replica that never restarted may rebuild the other two.

## hung_disk_then_restart (hang, K68)
- **Promise.** guarantees.md, promise 8: restarting a node "costs only time". "Several faults in one shard" lists this wait.
- **Trigger.** m2's syncs hang. A minute later m1 is stopped and started.
- **Expected** service, as when m2 is dead. **Got** 503 for the 40 s that it was tried, and `COMMITS NOTHING` for every shard.
- **Cause.** `crates/protocol/src/replication/membership/suspension.rs:34` suspends only a node that is unreachable.
- **Fix.** Also suspend a voter that reports a hung disk, and reinstate it once it has saved something.

## suspended_replica_cannot_help (hang, K66)
- **Promise.** The same promise 8, and the same table lists the wait.
- **Trigger.** m2 is paused for 8 s. m1 dies, and m2 goes on.
- **Expected** two sound replicas to serve, as after a pause of 2 s. **Got** no leader for any shard in 40 s. `override --all --accept-data-loss` brings service back.
- **Cause.** `crates/protocol/src/replication/membership/suspension.rs:46` leaves two voters, and both must commit the third's return.
- **Fix.** The journal shows that no rule serves both this and a pair's restart, if a disk may be old. So let the operator choose between them.

## What held
- `s3_storm.py`, twice: 12 chained backups under load, with killed nodes and commands, and 352 exchanges that failed before or after they acted. Each restored with all that was confirmed before it, and with both steps of each run or neither.
- S3 otherwise: an outage of 15 s during a backup and a restore, each then run again; a put that took 80 s; 2,300 leftover objects; 12 races of two commands for one manifest; names with `: % ? # & +`, spaces and accents. A name with `\` fails with "it was removed while the backup was being made".
- Rot in a leader's table as the only bad disk: with a follower far behind, with a dead machine's rebuild, and with a drain.
- The made-up next release (`next_release.py`, and variants): about 47,000 runs with no gap or repeat in their counters. Rolling forth and back with kills and pauses; an empty disk, a growth and a backup halfway, and then the way back; after `finish-upgrade`, an old disk, an empty one, a new machine, a split, a power cut, and a drained machine with the old build.
- K68's other half did not reproduce in three tries: a voter that died during a move did not stop the shard at a restart 50 s later.

## Leads
- A restore keeps the backup's runtime version (seen), and a build runs only its own version and the one before. So "restored by the build that made it or a later one" should fail two releases on.
- With `--machines`, the next release's restore gives version 23 for a backup of 22 (seen once). That finishes an upgrade unasked (`crates/types/src/layout/moving.rs:28`).
- One request to S3 that gets no answer held a backup for ten minutes, past `--patience-s`, and it then ended well (1 run). By the code, S3's 400 `RequestTimeout` is not tried again.
- `up` and the commands of this release accept a cluster of the next one. A real change of format was not tried.
