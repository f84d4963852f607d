# Relayed votes kept spoiling a slow recovery election

**Mended.** Hang.

## How it showed

Seed 140 of `a_quorum_of_five_replicas_is_enough_though_the_other_faults_last` met it. Of five replicas one is dead, one has restarted, and one is heard but cannot hear. With a slow disk among them, the shard elected a leader every second, and none served.

## Cause

A replica that refuses a rival with a worse log asks for votes by a relay for ten seconds, so that it can win once and give the rival its entries. The deaf rival never got them, and asked again.
So relayed elections never ended. Their winners could not commit, and each began a term that voided the recovery election before its slowest grant was saved.

## Fix

Only a rival that can be reached starts the relaying. No rule of voting changes.

## Cost

None.

## Test

`votes_relayed_to_a_deaf_rival_do_not_keep_spoiling_a_slow_recovery_election`, in the simulator's `scenarios/five_replicas.rs`.
