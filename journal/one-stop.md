# An upgrade with one stop

**The problem.** While `6fd6bd7e` could share a cluster with this build, a message could only gain variants, and each fix needed two behaviours. Some 50 tests of `RuntimeVersion::V23` stood in 38 files.
A rebuilt data path changes the entry, the chain and the links, so keeping that would have meant keeping the old path.

**The decision.** This release links with no earlier one. Runtime version 24 is the oldest peer, and a layout that was stored with 22 or 23 counts as 24. So a stopped cluster of any release starts on this build,
and needs no `finish-upgrade`. `RuntimeVersion` stays, with its test against a made-up next release.

| option | why not |
|---|---|
| Rewrite a stored layout's version as it is read | The version is part of the layout's digest, which later layouts and the peers compare. |
| Refuse a layout of version 22, as one that skips a release | Every release's data must open in every later one. |
| Refuse older workers too, at once | Their protocol has not changed yet. Some 25 cases run `6fd6bd7e`'s SDKs against this node, to write old journals, and must first begin on an old node. Both belong to version 3 of that protocol. |

That version came later. Until then the worker protocol had gained messages under the number 2, and a worker of `499d1cdc` was let in. A node now refuses one that lacks version 3, and says which SDK it needs (`tools/upgrade`).
Those 25 cases were not rewritten: their runner sets `TIDEWATER_TEST_OLD_WORKERS`, which lets such a worker in.

**What went:** the gates, the expulsion of decommissioned machines that run an old build, the search for their forked layouts, two doubled frames, and relays without a signature.
**What stays:** the patches in a run's journal that say which rules it has met, since those are stored data.

**What it costs.** A decommissioned machine that boots from an image with an old build can no longer be stopped by the present nodes. The upgrade steps say to delete such images.
And a cluster of `6fd6bd7e` in which two machines still list a third one's former host does not start until they get the newest file. In a rolling upgrade an old node vouched for the new host.
Believing the disk instead would let a former host vote if the disk were the older of the two, so the nodes wait, and say what to do.

## A step's owner

Undos and twins go by a step's *owner*, which was a shard and a key. Once services share a shard, `seat-hold` and `pricing` would be one owner for a flight, and a different set of steps would be undone.
So a hop now has its service's tag. Asking the catalog was rejected: after a deploy it may no longer know a journaled step's handler, and a replay must not change.
The tag shares a varint with the shard's id and is zero for a service with shards of its own, so stored hops decode as before, and a hop is still eight bytes.
