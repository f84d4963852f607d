# Model checks

Random simulation seldom delays one message across two restarts. `crates/models` searches every execution of four small
models instead, with stateright. They are written by hand from `crates/protocol` and share no code with it.

    cargo test -p tidewater-models -- --nocapture                             # 49 s on two cores
    cargo test -p tidewater-models -- --ignored --nocapture --test-threads 1  # minutes on six

## Calls

One step's call, through three leaders, with every message kept for ever, and a recovery election with one bad disk. It is never made twice:
6,725,374 states with two restarts, and 13,656,697 with three (ignored by default). Twelve [tempting variants](doubt.md#testimony) make it twice.
Changes of members, splits and restores are left out:
the followers are not asked after the first two, and nobody after the third.

## Founding

A new shard's three disks, their marks of damage, and the register. Any disks may be emptied, five times in all, and no restart is without confirmed work: 122,858 states.
Nor does healed damage halt a shard that is added later. It found [one hole](bugs/serves-before-registered.md). Three variants must fail, and do. Terms, moves and old disks are left to the next model.

## Boots

Two processes with copies of one node's folder, five boots in any order of their numbers, and two peers that restart. [Only one copy votes](bugs/copied-machine-votes.md). Three variants must fail, and do. Snapshots of memory are left out.

## Init

Five nodes, each of which may boot with its volume or without, the operator's order, and the probe. A second cluster begins only after a second `init`, with every volume
away since. [Four shortcuts](init.md#who-founds) must fail, and do. The election is one step, and growth is left out.

## Rejoining

The promises: no committed entry is lost, and no term has two leaders. One disk is bad at a time, until its replica is
trusted again. Votes are not saved, and Raft's messages carry no boot id. Nothing sent is ever withdrawn, so any life
can act on it. An old disk is an empty one that copies part of any earlier leader's log.

### Three holes, all in the ballot

Admission by a fresh entry held in every search. The ballot as first written did not.

1. **A granter went on voting.** C grants A's ballot for term 2, then stands in term 3 and gets B's vote. B loses its
   disk and grants the late ballot. A and B commit, and C leads without that entry. Twelve steps, one bad disk.
   *Now a replica that grants a ballot is untrusted until it holds the winner's first entry.* The price: if the caller
   dies just then, two replicas that had been trusted wait for it. That was [later replaced](bugs/trust-given-up.md) by a pledge.
2. **An uncommitted removal left out the only witness.** D's promotion commits, and A appends C's removal. B does not
   know of that commit, and wins term 2 with C under the old three. B loses its disk, and A's ballot of A, B and D
   passes, also in term 2. *Now the removal waits for the commit of an entry appended under all four.* Asking the
   leaving replica too was rejected: it is usually dead.
3. **Two disks, never bad together, were both bad when they answered.** C grants B's ballot for term 3, loses its disk,
   and is trusted again through A's ballot for term 2. A then loses its disk and grants B's. *Now a ballot names the
   life of each voter that it asks.* We had guessed that the first fix would cover this; the search said no.

Each fix also has a story in `scenarios/recovery_elections.rs`, which fails without it. The third fix also stops the first execution. Without the first fix, a vote given to an earlier life
of a candidate made two leaders in 22 steps. Votes now name the boot that asked for them, and the model [no longer shows](test-changes.md#one-node-a-machine-and-what-came-with-it)
that the first fix is needed by itself. Among three it is not. During a removal a part of it is, and that part is the pledge.

### Bounds with no violation

| replicas | terms | candidacies | writes | bad disks | other restarts | states | run |
|---|---|---|---|---|---|---|---|
| 3 | 2 | any | 1 | 2 | any, and leaders flush late | 897,661 | default |
| 3 | 3 | any | 0 | 2 | none | 843,754 | default |
| replacement | 2 | 2 | 0 | 1 | none | 4,671,897 | default |
| replacement, with the register | 2 | 1 | 0 | 2, at once if one has left | none | 4,170,757 | default |
| the coordinator's replacement, with the newcomer silent | 2 | 1 | 0 | 2, at once if one has left | none | 2,952,242 | default |
| 3 | 3 | any | 1 | 2 | none | 8,802,019 | ignored |
| 3 | 3 | any | 1 | 1 | any, and leaders flush late | 19,366,810 | ignored |
| 3 | 4 | 3 | 0 | 2 | none | 6,819,145 | ignored |
| replacement | 2 | 2 | 0 | 2 | none | 13,668,546 | ignored |
| replacement | 2 | 1 | 1 | 1 | none | 16,481,425 | ignored |
| replacement, with the register | 2 | 1 | 0 | 3 | none | 8,329,300 | ignored |
| replacement, with the register | 2 | 2 | 0 | 2 | none | 21,316,236 | ignored |

Each leader's first entry and each change of members come on top of the writes. Two searches **did not finish**, and so
show nothing: a replacement over three terms (stopped at 200 s and 7 GB with two candidacies; out of memory at 19 GB
with any number), and a replacement with a write and any restarts.

Seven variants must fail, and do: the three fixes undone, trust at the commit index, trust before the fresh entry
commits, a majority ballot, and no tombstone. So must an eighth, with two bad disks at once. With nobody to ask, a removed
replica's lost tombstone counts as a bad disk for good. With the register that disk is free, and two more variants must fail: a register
that is not heard, and an answer that outlives a voter. In the coordinator's own shard it is free because all who stay hold the move
before a voter leaves, and the variant without that must fail. The register itself is
taken never to forget. The two ignored rows with no witness were searched before a learner could call a ballot.

Those counts are from before grants kept a vote. With that came a search of a removal over three terms, which begins once the promotion is
confirmed (ignored; 18,126,846 states), and the same searches with [joint quorums](bugs/two-voters-in-one-domain.md).

Two moves in a row, with five replicas, have too many executions: the search had passed 21 million states at a depth of 18. So it is narrowed to the order that a pledge guards against.
An election begins in term 3, one of its voters loses its disk, and a recovery election is called in term 2, each at any point from the first move's confirmation to the second move's end.
An untrusted replica copies whole logs, and none retires. That passes in 5,178,824 states, and in 6,631,917 with joint quorums (ignored). Without the pledge it loses a commit.

A replica may also lose its trust without a restart, when it doubts its commits or hears of a dispute. It keeps its boot id, and so its admission
and its votes, which a restart would void. The model covers that as a trusted replica that stays silent: all that an untrusted one may do, a trusted one may too.

The override was [added later](bugs/override-former-members.md).

Left out: founding, snapshots, handovers, pre-votes, any other executions of a second replacement, torn writes, and the Raft
library itself. There are no timers, so the model shows that a ballot can restart a group, not that one will be called.

## Rollback

Three shards run chains of steps, each of which reads and writes a key. A crash keeps any prefix of the log that holds
what was committed, so verdicts are lost too, and the next leader knows nothing of other shards. Messages, notices and
cuts arrive at any time, and again. Apart from the tags, the model keeps who truly read what, and checks in every state:

- whatever a barrier would release depends on durable actions alone;
- no more and no fewer are discarded than the dependents of lost work;
- each step settles once, on the value that it read;
- no state is stuck short of every step settled.

No hole was found.

| chains | crashes | repeats answered | states | run |
|---|---|---|---|---|
| X→Y→Z | 2 | no / yes | 482,267 / 2,108,579 | default / ignored |
| X→Z and Y→Z, on one key | 2 | no / yes | 1,808,928 / 5,381,794 | default / ignored |
| X→Y→X | 2 | yes | 440,017 | default |
| X→Z, and Z on the same key / another | 2 | yes | 107,978 / 43,783 | default |
| X→Y→X | 3 | no | 4,371,802 | ignored |
| X→Z, and Z on the same key | 3 | no | 3,909,697 | ignored |

X→Y→Z with three crashes did not finish in five minutes. Eight variants must fail. Seven did within 4,000 states: no
`after`, a notice that vouches for earlier incarnations, tags that are not transitive, untracked reads, tracking by
shard, telling only the latest cut, and settling an action before its own point is durable. The eighth never runs a
discarded step again, and was found stuck after about 14,000.

Left out: escrow, floors, workflows' journals and replay, outside calls, shard splits, several actions in one entry, and
a deposed leader that acts on messages sent after its successor took over.

Every search also requires that its hard cases occur, such as a forgotten vote that can still be counted, an action
that depends on two crashes' losses, and a late message that runs a discarded step again.
