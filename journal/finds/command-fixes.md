# An independent test of the fixes to the operator's tools

It tried the fixes that followed [the test of the commands](commands.md), on real processes. Each case passes with `--control`.

## Regressions, both mended

- [An upgrade let a forgotten line shorten the retention](../bugs/appended-line-cuts-retention.md), in three runs of three.
- [`init-cluster` refused a host name that ends in a dot](../bugs/host-with-final-dot.md), in three of three.

## Open

The fixes' pages admitted all but the last, and had no test for them. Each showed in every run.

- [While one shard is stopped, a restarted machine writes no `cluster.json`](../bugs/no-cluster-json-beside-stopped-shard.md).
- [A cluster file that is edited by hand can put two replicas of a shard on one host](../bugs/edited-host-is-two-domains.md).
- [`up` does not refuse a changed count in `[nodes]`, or a machine's removal from `machines`](../bugs/edit-of-file-is-ignored.md).
- [`init --config` cannot begin a cluster that has `--no-tls` off loopback, or `--tls` on it](../bugs/init-guesses-the-scheme.md).
- [A decommissioned machine raises alarms until `finish-upgrade`](../bugs/retired-machine-alarms-in-upgrade.md).
- [`certificates` cannot sign with an authority whose name has a field twice](../bugs/authority-with-repeated-field.md).

## What held

- **Skylark under load,** on five machines, through two rolling restarts, 12 pauses and three kills: 27,976 checkouts were confirmed, each with one charge and a seat of its own. A sample of 300 was read back unchanged.
- **Incidents** put no call at risk in the undisturbed rolling restart. Pauses of 1.2 s during the other closed no call, so [taking a quick change of leader for a handover](../bugs/planned-restart-blamed-for-calls.md) broke no promise there.
- **`certificates`** signed with the release's authority, and with RSA, Ed25519 and P-384 authorities. OpenSSL's strict check accepted all four.
- **`init-cluster`** took names with capitals and underscores, and `localhost` or `::1` three times.

## Leads not followed

- `grow`, or a new host, can probably put a host in two domains too (read, not run).
- A setting that is appended after a `[[growth]]` section does not land in `[nodes]` (not run).
- A renewal that is refused as not yet valid is not tried again until a file changes (read, not run).
- A leader that closes calls when it is voted out during a planned stop might be missing from `calls_at_risk`. Cut links were not tried.
