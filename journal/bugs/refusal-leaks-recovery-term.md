# A caller with a slow disk could never win its recovery election

**Mended.** Hang.

## How it showed

Seed 884 of `a_quorum_of_five_replicas_is_enough_though_the_other_faults_last` met it. Of five replicas one is dead and two have restarted. If the first of the other two has a slow disk, the shard stays without a leader.

## Cause

The caller asks for grants only once its new term is on its disk. Meanwhile the other voter asked for a pre-vote, and Raft's refusal told it that term. A replica grants only a term above its own, so it ignored the request. Each later try went the same way.

## Fix

Until its term is saved, the caller does not answer requests for votes in earlier terms. That equals a lost message, so no rule of voting changes.

## Cost

None.

## Test

`a_caller_with_a_slow_disk_wins_its_recovery_election_though_a_voter_asks_for_pre_votes`, in the simulator's `scenarios/five_replicas.rs`.
