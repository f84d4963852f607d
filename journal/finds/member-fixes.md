# A test of the fixes to hosts, members and stops

The scripts are in `tools/cases/replication`. Each passes with `--control`.

## old-host-after-a-move-back (loss; a regression, which 6fd6bd7e has too)
- Promise: growing.md, "A new host": a machine whose disk is old or empty refuses the old host, unless its own file still names it.
- Trigger: m0 moves from address A to B, and back to A. Every machine has the newest file. m1 is emptied, and reaches only the host at B, which died while m2 was suspended.
- Got: 404 for a confirmed checkout, and a seat sold twice, in 2 of 2 runs.
- Cause: B says that it has left A, which is the address in m1's file, so m1 takes it for the newer host (`Refusal::Successor`).
- With `--image` (old-disk-after-a-move-back; no regression), m1 has a disk from B's time. It does not doubt B, because it knows A as a former address. 1 of 1.

## peers-list-behind-nat (wrong; 6fd6bd7e has it too)
- Promise: growing.md: a new host that is given another machine's `hosts/` file "counts as later than every host in that file".
- Trigger: that step, where both hosts listen on one private address. A later cut puts each host with one peer.
- Got: a seat sold twice and a checkout charged twice, in 2 of 2 runs.
- Cause: the copied list has a claim from that address, so the new host takes it for its own.

## former-machines-fork-on-the-old-release (wrong; no regression)
- Promise: growing.md: decommissioned machines that come back with the last release stop once a present machine reaches them.
- Trigger: they boot behind a cut, and a token is created there.
- Got: 15 s after the cut is mended, 404 for a confirmed checkout and a second charge, in 2 of 2 runs.
- Cause: the expulsion's layout does not extend theirs, so they never come to know the caller, and drop its second frame.

## unlisted-host-after-an-upgrade, unlisted-host-after-five-moves (hang; regressions)
- Promise: guarantees.md: restarts cost only time.
- Trigger: without TLS m0 gets a new host, and the others keep the old file. That happened under 6fd6bd7e, or five times. Then every machine restarts.
- Got: no shard restarts in 25 s, in 2 of 2 runs each.
- Cause: `compare_with_file` doubts a host unless the file's address is among its four former ones, of which 6fd6bd7e saved none.

## What held

Under load, with every outcome, charge and seat checked afterwards, twelve runs of three to nine minutes broke no promise. They had kills, pauses, cuts, power cuts, old and empty disks, lost `hosts/`, new hosts, one or two hung disks,
and drains during which a machine, a zone or everything died. Among them were three and five replicas, three zones, 41 shards, TLS, NAT, and mixed builds before `finish-upgrade`.
Planned stops and drains of five replicas closed no call. `up --workers` stopped in under 10 s. Former machines on the last release were stopped under TLS, with 121 shards.

## Leads

- A hung disk that recovers after its suspension cannot help if one of the pair has died meanwhile. Before hung disks were suspended it could. This was read, and not run.
- A wiped old host that is more than four moves old is no longer known as a former one, so its new claim may oust the present host.
