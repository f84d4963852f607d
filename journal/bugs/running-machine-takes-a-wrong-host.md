# Under TLS, a mistyped or early cluster file cuts off a healthy machine

**Mended.** Hang.

Shown by [an independent test of the fixes to hosts and the cluster file](../finds/file-fixes.md). It came with [taking a new host from the file](new-host-is-refused-under-tls.md), and was never released.

## How it showed

Running machines were given a file in which m0's host was mistyped as m1's. In a second case, the file gave each machine by a DNS name that its certificate did not cover yet.
Open links stayed up. At its node's next restart, m0 was refused by both peers. Nothing was lost.

## Cause

`update_plan`, in `cluster/new_hosts.rs`, took a changed `host` as soon as anything accepted a connection there. In the first case that was m1, and in the second the old process.

## Fix

`up` takes the host only after a TLS handshake that checks its certificate. It refuses, with a warning, an address that its plan has for another machine, unless that machine is drained or retired.

## Test

`tools/cases/run replication/mistyped-host-handed-out replication/new-names-before-certificates`.

## Cost

If two machines swap hosts, the others need a restart, as they did before.
