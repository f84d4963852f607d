# A shard that could not restart for a hung disk did not say whose, and then ignored an override

**Mended.** Hang.

## How it showed

In seed 6057 of the sweep of lasting faults on a cluster that has grown. Two of three voters had restarted. The third's log held the promotion of a fourth, whose disk hung. The shard had no leader, and `status` named nobody.
The same was so after any power cut with one hung disk. An operator who found the node, stopped it and gave an override could be ignored for half a minute more, and the command gives up after 8 s.

## Cause

The wait is right. An old disk among the two that restarted could hide that the promotion had committed, so a recovery election asks every voter that the best log names, as it would ask a dead one of three.
The sweep counted only committed voters, and so [asked too much](../test-changes.md#a-fourth-voter-that-is-only-in-a-log).

But a shard said that it waited only for those that sent no reports, and a report needs no disk. And each election of a fruitless series stays open longer, up to 29 s. No other is called meanwhile, and an order lapses in 5 s.

## Fix

The caller of a recovery election names those whose grants it lacks, or itself while its own term is not saved. An override ends an election that waits for a voter which no longer reports. Any election may be given up at any time, so no rule of voting changes.

The old three have [since learnt to do without the fourth](old-three-wait-for-a-fourth.md), unless the register holds it.

## Test

`a_recovery_election_waits_for_a_fourth_voter_that_is_in_the_register_and_says_so`, in `crates/simulator/tests/scenarios/four_voters.rs`, and
`a_shard_that_cannot_restart_names_the_voter_whose_disk_hangs_whether_or_not_it_is_the_caller`, in `recovery_elections.rs` beside it.

## Cost

None.
