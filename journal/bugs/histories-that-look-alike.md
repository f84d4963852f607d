# Six losses in which every live process sees just what it sees in a harmless history

**Open.** Lost data.

## How it showed

Five were suspected from reading or from the models, and have their ids in [the list](../finds/known.md). An [independent test of replication](../finds/replication.md) found the sixth.

## Cause

In each, the harmless history must be served.

| | the harmful history | the harmless one | tests |
|---|---|---|---|
| K4 | An override did without half of a pair. Its partner gets an old disk, and the two restart out of everyone's reach. | The pair restarts, and there was no override. | `the_half_of_a_pair_that_an_override_did_without_counts_as_the_one_bad_disk`, `with_one_machine_down_every_shard_serves…` |
| K5 | An entry commits on two missing replicas of five, and on a disk that then loses it. An override finds the other three. | The entry was never written. | `an_override_of_five_loses_nothing_unless…` |
| K7 | An entry committed, and its holder's disk is from before that. The operator gives `--even-in-doubt`. | A power cut came just after a change of leader. | `an_override_keeps_a_step_that_an_old_disk_holds_if_nobody_knows_it_committed`, `an_operator_who_accepts_the_doubt…` |
| K8 | A process is put back to a snapshot of its memory, beside a peer that missed all since. | It was only paused. | `a_receipt_for_the_disk_is_proof_only_until_a_boot_goes_unseen`, in which a replica keeps its vote with a state of the past |
| K9 | A copy of a whole `DIR` runs at the same address, and each reaches one peer. | The one host has restarted, and reaches that peer. | none |
| | [Former machines](former-machines-take-over.md) boot on old images behind a cut. | The cluster was stopped, and never moved. | `replication/former-machines-take-over`, `replication/former-machines-that-never-moved` |

## What can be told apart

- K4: the register halts every shard but the coordinator's.
- K5: a replica that is up and gets the entry after it was inspected refuses its grant, and a caller that gets it drops the order. So a fence before the inspection would add nothing: it cannot reach the missing two.
- K7: the override is refused until the operator accepts the doubt, and the entries are set aside.
- K9: two hosts at one address are told apart unless they [share `hosts/`](old-disk-believes-old-host.md).

## What is left

A peer that has heard both lives could know better in K8 and K9. For K9 a new claim at every boot would do, but every node would then sync two files on its main thread at each restart of any other. Neither was built. An independent reader accepted the other four as impossible, and not these two.
