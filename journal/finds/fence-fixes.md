# Halts on known commits, decommissioned nodes, placement

Against 76a9eafd. Paths under "Cause" begin at `crates/`. `--release` runs a case on the release in TIDEWATER_RELEASE.

## decommission-closes-calls (promise; new in faab9b6d, 6fd6bd7e passes)
- Promise: guarantees.md (P87): a handover or a stop closes no call. P39: load or a planned restart leaves no checkout unresolved.
- Trigger: no fault. `decommission` of the machine that leads `payment`, while charges take 8 s to reach the gateway (3.5 s did in 1 of 2 runs, since the node boots again up to 4 s later). Nobody stops the machine.
- Got: 10 of 10 checkouts fail as `payment_unresolved`. With `drain` alone, or on 6fd6bd7e, all are confirmed.
- Cause: `take_decommissioned` (`node/src/driver/decommissioning.rs`) ends the boot with `Fault::Decommissioned` as soon as the node holds no replica, which drops the calls that it still has under way. Unlike `drained_machine_has_calls` it needs no switching off, so a graceful stop afterwards cannot avoid it.
- Fix: a node that had no replica when it heard the news need not boot again. Or leave as on SIGTERM, or have `drain` wait for the calls.

## coordinator-forgets-a-decommission (hang; new in faab9b6d, 6fd6bd7e passes)
- Promise: runbook.md, "A halted shard": a coordinator with three empty disks can begin again. growing.md: a decommission "cannot be undone". P76: with one replica silent for 5 s, another may restart.
- Trigger: m0 is decommissioned and stays up, as its pod does under the chart. The coordinator's three disks are lost, and it is overridden.
- Got: six shards stay `NOT CAUGHT UP`, each "waits for node-0". When one machine then dies and another restarts 9 s later, all six have no leader. 2 of 2, and the control passes.
- Cause (from reading): the new coordinator's lists are empty, so it moves replicas back to m0, which is alive and preferred. m0 has saved that it is decommissioned, and ignores each invitation (`protocol/src/node/dispatch.rs`). A welcome newcomer is never given up (`protocol/src/coordinator/placement.rs`).
- Fix: say in `Status` that the node is decommissioned, and have the coordinator strike it off again.

## former-machines-on-the-old-release (wrong; a gap in the fix of former-machines-take-over; it is 6fd6bd7e's program that serves; needs TIDEWATER_RELEASE)
- Promise: guarantees.md: "Former members' disks do not count".
- Trigger: m0-m2 are upgraded, replaced and decommissioned. They boot, 4 s apart, from images that were made before the upgrade and so hold the old program too. The network is whole throughout.
- Got: 404 for a confirmed checkout, and a second charge. With the new program on the same disks, neither. 2 of 2.
- Cause: the handshake refuses the link for its runtime version, so the list of decommissioned nodes never arrives. The old nodes log that a peer has version 23, and serve on.
- Fix: none for 6fd6bd7e, so the manual must say it. For later releases: a node that a peer of its own cluster refuses as too old should stop serving.

## former-machines-with-another-layout (wrong; a gap in the same fix; not run on 6fd6bd7e, which is known to fail even without the token)
- Promise: guarantees.md: "Former members' disks do not count".
- Trigger: as `former-machines-take-over --after-the-cut`, but `tokens create` runs on the former machines during the cut.
- Got: 15 s after the network is whole, 404 for a confirmed checkout, and a second charge. 2 of 2, and the control passes.
- Cause: the token forks the layout, so links are refused as `OtherGrowth`, and `Frame::Hosts` never takes effect. A worker's changed manifest should do the same (not tried).
- Fix: tell a decommissioned peer so in the handshake, ahead of the check of layouts.
