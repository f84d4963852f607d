# Six losses in which every live process sees just what it sees in a harmless history

**Open.** Lost data.

## How it showed

Five were suspected from reading or from the models, and have their ids in [the list](../finds/known.md). An [independent test of replication](../finds/replication.md) found the sixth.

## Cause

In each, the harmless history must be served.

| | the harmful history | the harmless one | tests |
|---|---|---|---|
| K3 | Every machine has lost its folder, and an operator runs `init`. | The cluster is new. | `init_tells_machines_that_have_all_lost…` |
| K4 | An override did without half of a pair. Its partner gets an old disk, and the two restart out of everyone's reach. | The pair restarts, and there was no override. | `a_coordinators_pair_with_an_old_disk_tells…` |
| K5 | An entry commits on two missing replicas of five, and on a disk that then loses it. An override finds the other three. | The entry was never written. | `an_override_of_five_tells_a_row…` |
| K7 | An entry committed, and its holder's disk is from before that. The operator gives `--even-in-doubt`. | A power cut came just after a change of leader. | `an_override_keeps_a_step_that_an_old_disk_holds_if_nobody_knows_it_committed`, `an_operator_who_accepts_the_doubt…` |
| K8 | A process is put back to a snapshot of its memory, beside a peer that missed all since. | It was only paused. | `a_peer_that_has_heard_nothing_since_a_snapshot…` |
| | [Former machines](former-machines-take-over.md) boot on old images behind a cut. | The cluster was stopped, and never moved. | `replication/former-machines-take-over`, `replication/former-machines-that-never-moved` |

## What can be told apart

- K4: the register halts every shard but the coordinator's.
- K5: a replica that is up and gets the entry after it was inspected refuses its grant, and a caller that gets it drops the order. So a fence before the inspection would add nothing: it cannot reach the missing two.
- K7: the override is refused until the operator accepts the doubt, and the entries are set aside.
- K8: a peer that has heard the process since the snapshot [makes it step down](copied-machine-votes.md).

## What is left

The rest. The tests of K3, K4, K5 and K8 are expected to fail. K9, a copy of a whole `DIR` at the same address, was once listed here. An independent reader did not accept that, and it [has been mended](copied-machine-votes.md).
