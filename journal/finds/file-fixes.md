# An independent test of the fixes to hosts and the cluster file

It tried the fixes that followed [the test of the operator's tools](command-fixes.md), on real processes. It found no lost data and no wrong answer.

## Regressions, all mended

Each case showed in every run, and passed with `--control` and on the build before the fixes.

| find | kind | case |
|---|---|---|
| [Under TLS, a host that is mistyped as another machine's cuts off a healthy machine](../bugs/running-machine-takes-a-wrong-host.md) | hang | `replication/mistyped-host-handed-out` |
| [So does a file with new names that is handed out before their certificates](../bugs/running-machine-takes-a-wrong-host.md) | hang | `replication/new-names-before-certificates` |
| [`init` refuses machines whose names were published after the first had started](../bugs/init-refuses-placeholder-names.md) | promise | `operator/init_after_placeholder_names` |
| [A machine with an old disk refuses a file that lacks a decommissioned machine](../bugs/old-disk-refuses-a-removal.md) | promise | `replication/old-disk-after-a-removal` |

## What held

- **Upgrades and moves under load.** A cluster with a file, TLS and a decommissioned machine went from `6fd6bd7e` to this build, back, and forward again. Then each of its three machines got a new host, and no other restarted for that. One old host kept running, and answered 503.
  In two runs, 7,179 checkouts were confirmed. Each had one charge, and was read back as confirmed.
- **A move to the host of a drained or decommissioned machine,** off loopback and under TLS.
- **Former machines that were grown on the release** stopped answering within 2.5 s of the cut's end, in five runs of five, one of them under TLS.
- **`init --config`** found a plain cluster of either build, also with its first machine paused.
- **`certificates`** signed with RSA, P-384 and Ed25519 authorities, with and without a key identifier. Their names had a repeated field, a field with two values, and an accent. OpenSSL accepted all six.
- The eight tests of upgrades, the Helm test, and 21 stories about hosts, deployment and growth.

## Leads not followed

All are from reading.

- A restored cluster needs `init`, so a backup of a cluster with a shared host cannot begin with its own file.
- `grow` refuses a file from which a retired machine was removed, though `up` takes it.
- A machine that first saw a lowered count in `[nodes]` refuses the true file, if that service has gained nodes by growth.
- After a full stop, shards that need over 15 s more than the coordinator to recover let `cluster.json` appear before any checkout is taken.
- A running `up` takes changed hosts but not changed ports. Those shift when one of two machines on a host moves away.
