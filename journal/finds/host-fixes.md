# One host for each node, the WAL's witness, damaged replicas

Against b3293fb3. Paths under "Cause" begin at `crates/`. `--old` runs a case of `replication/` on 6fd6bd7e.

## old-host-and-an-old-disk (loss; 6fd6bd7e has it too)
- Promise: growing.md, "A new host": "From then on the old host is refused, should it ever come back". guarantees.md: one old disk at a time is safe.
- Trigger: as `old-host-not-ousted`, but m1's whole folder is put back to an image from before the replacement, not emptied, and the old host boots only then. m1 has the new cluster file, and reaches only the old host.
- Got: 404 for a confirmed checkout, its seat sold again, and one checkout charged twice.
- Cause: `Generations::doubts` (`node/src/cluster/generation.rs`) trusts a claim that is in the saved list, even when the node's own file gives another address. The old list and the old host restart as the old pair.
- Fix: save with each claim the address that the file gave at the time. If the file has changed since, doubt the saved claim until a third node confirms it.

## copied-data-behind-nat (wrong; 6fd6bd7e has it too)
- Promise: guarantees.md: "At different addresses, only the newer is heard".
- Trigger: as `two-hosts-behind-nat`, but the new host's DIR is seeded with a cold copy of `nodes/`, without `hosts/`. Near K9, though the public addresses differ and no running machine is copied.
- Got: both hosts vote. One seat is sold twice, and one checkout is charged twice.
- Cause: the new `hosts-of-NODE.json` carries the node's own claim (`with_copy`), and `claim` makes no new one at the same `--listen` address. So the copy with the data undoes the fix.
- Fix: claim anew whenever `hosts/` itself has no claim for this node.

## wiped-old-host-after-a-new-disk (hang; 6fd6bd7e has it too)
- Promise: growing.md: "the old host is refused, should it ever come back".
- Trigger: as `wiped-old-host-ousts-the-new --empty`, but m1 has had a new disk since the replacement. It has the new file, and all is `ok`.
- Got: the old host ousts the new one, which stays out after the old is off and it has restarted.
- Cause: `former_addresses` is not passed on, so m1 never learns it. It takes the claim although its file gives another address, and m2 takes it from m1 unchecked (`take_news`).
- Fix: pass former addresses on with the claims.

## moving-back-is-not-let-in (promise; new, 6fd6bd7e passes)
- Promise: growing.md: "Without TLS the new host is let in at once. When all is `ok`, take the others one at a time", and "The same goes for moving back to a former host".
- Trigger: no fault. Just those steps, back to a former address.
- Got: refused for the 25 s that it was tried, so the `ok` that the operator is told to wait for does not come. Its log does advise giving every machine the newest file.
- Cause: `doubts` holds a former address back until a peer's own file lists it. That looks meant, so the manual needs the new order of steps.

## emptied-partner-of-a-new-host (hang; new, 6fd6bd7e passes)
- Promise: runbook.md, "A suspended replica": the other two restart "even if one of their disks is old or empty".
- Trigger: m0 has a new host, and m1 still has the old file. m2 is suspended, and m1 comes back on an empty folder.
- Got: no checkout in 25 s.
- Cause: m1 believes a first claim only at its file's address, or from a third node (`doubts`). It may be a needed price, but the manual does not name it.

## new-host-put-back-is-locked-out (hang; new, 6fd6bd7e passes)
- Promise: runbook.md: a node with an old or empty disk catches up, and needs nothing of the operator.
- Trigger: before the peers have the new file, the new host boots once without its volume, and then with it.
- Got: it "takes no further part", for the 30 s that it was tried, and its log says to switch it off.
- Cause: `after_refusal` claims again only if it is dialled, and the peers dial the old address.

## finish-upgrade-reboots-nodes (promise; new, needs TIDEWATER_RELEASE)
- Promise: an upgrade happens while the cluster serves; guarantees.md has planned stops hand over and roll nothing back.
- Trigger: under 6fd6bd7e two machines each once booted without their volume. Later, with all ok, `finish-upgrade`.
- Got: both step down with no handover. Checkouts took up to 1.6 s, and none failed in the first run.
- Cause: `tells_folders_apart` comes into force everywhere at once, and ousts both put-back folders.

## unreadable_small_file (promise; not run on 6fd6bd7e, which has no `id` or `hosts-of-`)
- Promise: runbook.md: a node whose WAL is damaged catches up. starting.md: a damaged list of hosts is learnt again.
- Trigger: one bad ext4 inode: `flush-log/id`, `damaged-at`, `ended-N` or `hosts-of-NODE.json`.
- Got: the node does not serve again. A bad segment is now handled.
- Cause (from reading): only segments lead to `replace_log`, and a rename of or over a bad inode fails. `host_list.rs` passes on every error but `NotFound`.
