# A second restart

Receipts let a restarted process keep its votes. They were unsound, and [have been removed](#an-old-disk-voted).

**Problem.** With one replica down, a restart of a second stalled its shard until the first came back, since
[a restarted replica cannot tell its disk from an old one](rejoining.md).

| option | why, or why not |
|---|---|
| Five replicas. | It also covers a second power cut. But it needs five machines, doubles what a leader sends, and the recovery election's argument is for three. Not built. |
| The surviving replica vouches for the disk. | It cannot. The other two may have elected a leader and committed without it, and an old disk has forgotten just that. |
| A mark on the disk at a clean stop. | A copy of the disk has the mark too, and `kill -9` leaves none. |
| The supervisor remembers. | Nodes are also started by hand, and by systemd. |
| A receipt in the machine's memory. | Chosen at first. No backup takes it along, and a power cut loses it, which is safe. |

The receipt was a file in `/dev/shm`, rewritten before the node acted on a flush. It named the boot that wrote the end of the log, the
flushes that the log must hold, and the replicas that had a vote. If the next process found that log, they kept their votes.

On real processes at 5,000 a second, the shard served again 89 ms after the second kill. Before, it waited for the first machine.

## What the model found

To shorten elections by a flush, a candidate now asks for votes while it saves its term, as in etcd. With receipts, it can restart
in the term before, and stand in the same term again. The model then found two leaders in 15 steps: a voter answers the first
request, loses its disk, rejoins under the old leader, and votes again, while its first vote is counted by the second candidacy.
Rejoining had assumed that a candidate never goes back a term. We believe that two bad disks in a row could do the same without
receipts, in an execution longer than the model's bounds.

So a vote now names the boot that asked for it. That stays.

## An old disk voted

**Problem.** B's folder was moved behind a symlink, which gave it a new receipt and left the old one standing. A and B sold a seat
while C was down. Then B's old folder was put back, and matched its old receipt. With A down, B and C elected a leader and sold the
seat again. Another host or container does the same. We had known, and had only written it in the guarantees.

A receipt proves that a disk is as some boot left it, and not that this boot was the last. The model and the simulator had one
receipt for each node, which every boot saw. With boots that leave a disk and its receipt behind, the model lost a commit in 11 steps,
and 10 of the simulator's first 4,475 seeds failed.

| option | why, or why not |
|---|---|
| Name the receipt after the node, not the folder. | It mends the symlink alone. Another host has another `/dev/shm`. |
| Ask all the other replicas whether they have admitted a later boot. | One of them is down, or no receipt would be needed. |
| Ask one, which answers from memory. Both others took part in any admission, so the one that is up knows. | It forgets when it restarts with a receipt of its own. The model loses a commit in 12 steps. |
| Ask one, which answers from its log. | **It may well be sound.** A sketch of it in the model held for three replicas, with 2 terms (11.6 million states) and 3 (7.6 million). But see below. |
| **No receipts.** | Chosen. One rule is left: a restarted replica has no vote until it has caught up. |

To answer from the log, admissions and a recovery election's first entry must name boots, and checkpoints must carry a table of them.
A receipt must name the admitted boot that it descends from. A replica needs a third state, between untrusted and trusted, and an
exchange to leave it. The sketch had none of that, nor changes of members, where the witness may be a former member. And it still
assumes that no receipt is ever copied: a boot that got its vote from a copy is known to one witness only, who may be down.
That is a second way to rejoin, for a case that needs two faults at once, and that a reboot or a new container never gained from.

**The price.** With one replica down, a restart of a second again stalls the shard until the first returns or an operator overrides.
`bench faults` asks for 2 s there, and so misses. A restart of every process needs recovery elections, as a power cut always did:
on a crowded host and a dev build, the next checkout ended after 336 and 230 ms (medians of two runs of seven), against 183 and 236
with receipts. But it needs all three replicas, where two used to do.
A rolling restart waits for each node to catch up, as before.

## A replica at odds with the others

**Problem.** When A came back, it kept its own committed entries, applied the leader's on top of them, and panicked at every start.
Had it seen the conflict, it would have taken it for an override, and emptied the only good disk. Two bad disks at once can still get there.

Now a replica compares its commits with what its leader sends, entries or a snapshot. Unless an override lies between, it stops, says
so in the log and in `status`, and leaves its disk alone. Its node goes on. A trusted replica first gives up its vote and rejoins, and
stops only on the word of a leader that has committed since, so a stale or false message cannot stop it.

**Our wrong guess** was that terms and indexes would show the conflict. Run against the receipt's bug, that stopped three replicas
and a fourth still panicked: disks that forget a term use it again, for other entries.

| option | why, or why not |
|---|---|
| A running checksum of the log. | Certain, but every entry is hashed, and checkpoints need it for each index that a replica may ask about. |
| Compare the last entries' bytes. | They are often empty, or trimmed. |
| **A recovery election skips 100 to 999 terms, at random.** | Chosen. Without receipts, every such fork begins with one. It is one line, and the three stories in `divergence.rs` fail without it. |

**A second reader found a third way in.** The stories kept the good replica a member. After 30 s away it is replaced, and on its return
it is sent neither entries nor a snapshot, only word to retire, so it dropped the only copy. It now first asks whether its last commit
is lost, by the shard's cuts and the entry that removed it.

An override is still told by the size of the gap in terms, which about 950 recovery elections in a row, failed ones included, also
make. A diverged replica that missed that many would start over. That is from reading the code; no run has shown it.

Two forks can still draw the same term, about once in 900 times if both begin with a recovery election. A shard that is founded
again, on three empty disks with a coordinator that has forgotten it, skips none. A conflict can then go unseen, or panic as before.

That reader also looked for a good replica that is wrongly stopped. None was in 4,000 seeds of each sweep, nor in 39 rounds on real processes
that killed one to three nodes under load, with at most one old, empty or half-old disk. All 2,286 confirmed checkouts were kept.
