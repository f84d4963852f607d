# An override let former members restart a shard, and its sound replicas then wiped themselves

**Mended.** Lost data.

## How it showed

Two machines had been replaced. After a power cut that left a third dead, they came up with the rest, one with its stale disk and one
with none. The operator overrode the stalled shards. 17 of 60 confirmed checkouts were gone, and retries charged them again.

## Cause

The order went to every node, and waived the register. Each replica compared its log only with those of the voters that it knew,
so former members elected a leader of their own. The higher random term prevailed.

## Fix

The node that is asked inspects every node first (`node/overrides.rs`). The order goes to one replica: the one with the best log of
all that are up. It is bound to that boot and that log, and lapses after five seconds. Nothing is ordered unless:

- that log holds every commit of every replica that answered, member or not, and all else of theirs that a later leader's cuts show to be committed;
- a majority of its newest members can vote, and of those in force, by which it will commit;
- no node that others hear has failed to answer, and no replica follows a leader or is swapping its store;
- if later members are known of, a majority of those has answered too;
- with three machines silent, which could hide a whole group, the register was read. The coordinator has none, so it waits until
  at most two are silent: its former members may have *old* disks that name each other.

The command waits for the leader, and otherwise says why not and fails. `--all` does every stalled shard.

**The argument.** With sound disks this is a Raft election, by a majority of the newest members in the winner's log. A former member
can stand only if no better log is up, and a sound stale log names at least one member with a better one in every majority. With
bad disks, the first condition is the promise itself, and is checked. The caller's log cannot change before it stands, and it checks
the reports that reach it once more. Its term lies over a million above any that anyone told of.

A shard that loses its power in the middle of a move may have four voters, of which two are no quorum. The override then names the
machine to bring back, empty if need be. The seeds found that an idle shard stayed so for good, since no disk had saved that the move had
committed. The order now carries what the register and the other replicas know of that.

Sending the order to the newest members that anyone names was tried first. It cannot say why nothing happens, and does not look at commits.

**Entries that nobody knows the fate of.** An old disk may hold an entry that committed later, while the other replica has the first entry of a
later leader, which never served. If the third is down, and the power failed before the coordinator had saved word of the leader that
committed it, no node can tell. The same two disks result, both sound, if that later leader did commit with the third, and told other shards that
the older entry was lost. So keeping the entry may be wrong, and so may dropping it.

The override therefore does nothing while any replica holds entries that the best log lacks, unless a later term is known to have committed. It names
the node. The operator, who knows whether a disk was put back there, can add `--even-in-doubt`. That is the way out of an ordinary power cut
just after a change of leader, and the entries are then set aside. The rule only takes orders away, so the model covers it.

## Test

`scenarios/former_members.rs`, the last three stories of `scenarios/overriding.rs`, and `checks/stories/stories/overrides.py`. In `crates/models`, an operator overrides with any replicas up
of which one holds all that is committed: no commit is lost, also with a former and a present member's disks both bad (7.8 million
states, ignored by default). Comparing only the caller's own voters is refuted.

The seeds had no operator who overrides. `overrides_with_sound_members_keep_every_promise` has one who does so at random in the middle
of the faults, and again after an outage that brings back former members with stale, old or empty disks.

## Cost

An override takes one inspection longer, up to 0.4 s, and some that went ahead are now refused, the coordinator's whenever three machines are silent. The wire protocol changed.
