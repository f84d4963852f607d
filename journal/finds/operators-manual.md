# A test of the operator's tools, by following the manual

All finds are on commit `daa18448`, with unchanged programs. The cases belong in `tools/cases/operator`. The controls of finds 1 to 6 passed.
None lost data or repeated a call. The scripts of finds 1, 2 and 7 are heavy or need a fast clock, so unit tests and simulations stand in for them.

## 1. A stray space or carriage return makes one zone or rack into two

- **Kind:** promise.
- **Promise:** `docs/operating/zones.md`: "With three zones, the cluster goes on when one is lost", and the commands warn if it cannot. `docs/operating/starting.md`: no two replicas of a shard share a rack.
- **Trigger:** `init-cluster "east/A, east/B, west/C, west/D, north/E, north/F"`, with a space after each comma. The file gets the zones `east`, ` east`, ` west` and ` north`. No command warns, and `status` is all `ok`.
  When `east` is lost, 6 of 12 shards have no leader. Work that was acknowledged on those two machines alone is in one zone.
  With `--crlf`, the list of `HOST@RACK` comes from a file with Windows line ends whose last line has none. That gives the racks `east\r` and `east`, with the same result. A byte order mark before the first zone is accepted too.
- **Cause:** `InitClusterArgs::machines` in `crates/tidewater/src/operator/init_cluster.rs` trims nothing, and nothing checks the name of a zone or a domain. A space before a bare host is caught, but only later, by `up`.
- It showed in 3 runs of 3 in each form.
- `stray_space_splits_zone	promise	stray_space_splits_zone.py	30`
- `carriage_return_splits_rack	promise	stray_space_splits_zone.py --crlf	30`

## 2. `restore:unmatched` misses the charges of ids that were running at a split

- **Kind:** wrong.
- **Promise:** `docs/operating/backup.md`: "`workflows list --label restore:unmatched` shows each listed id that no run has had since". The operator refunds by that list.
- **Trigger:** runs are in memory while their shard splits, and later end and expire. After a backup their ids are used again, as an account's id is each month, and are charged. The cluster is restored with all 16 calls listed. The listing names 5, so 11 customers get no refund.
- **Cause:** `would_start_here` in `crates/protocol/src/shard/workflows/search.rs`. Such an id stays delegated to the parent for good. The child hides its mark because the id is delegated, and the parent hides its own because the slot has an heir.
- It showed in 3 runs of 3. The case takes about 90 s on a quiet machine, since it must outlast the shortest retention on a fast clock.
- `unmatched_misses_split_ids	wrong	unmatched_misses_split_ids.py	150`

## 3. `--label restore:unmatched --id ID` finds nothing

- **Kind:** wrong.
- **Promise:** the same, with `docs/operating/history.md`'s filter `id`.
- **Trigger:** after a restore, the label alone lists `ada` with its charge. With `--id ada` added, the answer is "No run was found", which says that no refund is owed. `--since` hides every such id too, since a mark has no time.
- **Cause:** `with_id` in the same file returns nothing for `Stored::Nothing`, even if that has a restore's terms.
- It showed in 3 runs of 3.
- `unmatched_id_is_not_found	wrong	unmatched_id_is_not_found.py	10`

## 4. A restored cluster's file, written as the manual says, stops an emptied machine

- **Kind:** hang.
- **Promise:** `docs/operating/starting.md`: "A machine that comes back with an empty `DIR` needs no `init`. Its `up` fetches the layout". `docs/operating/backup.md` says that "`[shards]` gives the number that each service *began* with".
- **Trigger:** a cluster of workers is restored with its services in `[shards]`. `restore`, `up` and `init` accept that file. When a machine later loses its folder, its `up` exits with 1: "this program has no services of its own". Removing the lines lets it start.
- **Cause:** `ClusterFile::services` in `crates/tidewater/src/cluster/file/draft.rs` refuses a name that the build lacks, and a draft is made before any peer is asked. `proposal_for_draft` passes over such names, but only in `[[growth]]`.
- It showed in 3 runs of 3.
- `restored_file_stops_new_machine	hang	restored_file_stops_new_machine.py	15`

## 5. A machine with a space in its name cannot be drained or decommissioned

- **Kind:** hang.
- **Promise:** `docs/operating/growing.md`: `drain`, `undrain` and `decommission` take any machine. `docs/operating/security.md` lists the names that are refused, and this is none of them.
- **Trigger:** the cluster file has `name = "db 3"`. The machine serves, and `restart --machine` works. The three commands exit with 4, and say "no ingress gave an answer … invalid uri character".
- **Cause:** `crates/tidewater/src/operator/reshape/drain.rs` puts the name into the path without encoding it. By reading, `#`, `?` and `%` fail too.
- It showed in 3 runs of 3.
- `spaced_machine_cannot_be_drained	hang	spaced_machine_cannot_be_drained.py	10`

## 6. A restore that refuses the secret leaves all its data behind

- **Kind:** promise.
- **Promise:** `docs/operating/backup.md`: "The whole backup is checked and decoded before anything is written … A refusal changes nothing."
- **Trigger:** `restore --config` on a machine whose copy of the secret has mode 644. It writes the whole store into `.nodes.draft`, and only then refuses. It can be run again, at the cost of a second full restore.
- **Cause:** `RestoreArgs::run` in `crates/tidewater/src/operator/backup/restore.rs` reads the secret after `fill_node`, and not in `rehearse`.
- It showed in 3 runs of 3.
- `refused_secret_leaves_data	promise	refused_secret_leaves_data.py	10`

## 7. A shorter retention frees nothing for an eighth of the old one

- **Kind:** promise.
- **Promise:** `docs/operating/starting.md`, on a full disk: "Add space, or shorten the retention." The same page says only that all replicas must have started with it.
- **Trigger:** a cluster that is older than its retention is restarted with a shorter one. Runs that are far past the new retention stay until the next pass. With the default of a week that is up to 21 hours, during which a full disk goes on refusing new workflows. The case shows the delay, and does not fill a disk.
- **Cause:** `find_expired` in `crates/protocol/src/shard/workflows/retention.rs` sets the logged `Aging::next_pass` by the retention of that moment. `expire_endings` does not bring it forward when `agreed_change` shortens the retention.
- It showed in 2 runs of 2. The control of its final form was not run to its end, for lack of time. That control lets the time pass, and so is weaker than one without the trigger. In a separate run from 8 hours to 1, a run of about 4 hours ago stayed for about another hour of the shard's time.
  An earlier form of the case passed three times. It took a 503 for a run that was kept, which probably made it watch one that had already expired. The case takes 2 to 5 minutes.
- `shorter_retention_waits	promise	shorter_retention_waits.py	300`

## What held

- **Backups around splits.** Under Skylark's load, six backups, each built on the one before, were taken as `checkout` grew from 1 shard to 6. Three were restored with the gateway's whole log, and grown to 12 shards.
  Of 1,084 checkouts, none that was acknowledged before a backup changed or was missing, none was charged again, and held seats equalled bookings.
- **Listings across splits.** In the same run, every paged listing had each run once, during both growths. So did `restore:unmatched`, with 241 to 460 ids.
- **Failing and slow reads.** Six backups of 14,968 checkouts were taken while the leader's reads got `EIO` (twice), `ENOMEM`, `EINTR`, an early end of file, or delays of 300 ms. Each restored every outcome.
- **Expiry.** 400 runs of each earlier release, half of them children, went through an upgrade and a split, and those of `6fd6bd7e` through a restore too. All were listed once, none expired within the hour by the fast clock, and all expired afterwards.
- **Typed input.** A cluster file with a byte order mark and CRLF, a secret and a list with CRLF, a folder with a space, trailing slashes on `--dir`, `--out`, `--base` and `--from`, and a link as `--out` all worked.
  Of 52 cron expressions, each was refused or gave the times that the manual describes.
- **Procedures.** With TLS and zones: `init --config --unattended`, growth, a new leader zone, a drain, a rolling restart, a new host, a decommission and a new secret. With five replicas and a worker: signals, a cancellation, a kill and an abandon.

## Leads

- By reading: a restore renews a listed run's ending for a whole retention, but not its rows in the index. `workflows list` then loses a run that `workflows show` still has, though the manual has the operator refund "the listed runs that are not confirmed".
- By reading: find 2 needs no expiry if a run's start is rolled back just after the split has delegated its id, and the backup is taken before the client's retry.
- A listed `id` with a trailing space, as from a padded column, is accepted. Its call is then not listed for the real id. A `key` with a space or in upper case is accepted too, by reading.
- `init-cluster` accepts one host in two spellings: `a.example` and `a.example.`, or `fd00::1` and `fd00:0::1`. By reading, `init` misses the first pair, and `up` only warns.
- Not tried: S3, the demo, putting back what was set aside, and the expiry of a child whose sleeping parent an earlier release stored.
