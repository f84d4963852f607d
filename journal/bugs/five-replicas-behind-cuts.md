# A shard of five replicas can stay without a leader behind two cut links

**Open.** Hang.

At `a7050703`, seeds 140 and 884 of `a_quorum_of_five_replicas_is_enough_though_the_other_faults_last` fail. Each has a dead machine, a slow disk and two cut links that are never mended.
In 140, three connected replicas elect a leader every second, and none serves. In 884, a shard with six members waits for two that are up.

The causes are not known, nor whether `6fd6bd7e` has them. Both seeds still fail without the changes of `9ddf9dd6` to relays, reinstatement and placement.
Nothing was fixed: [the coordinator's notes of commits](old-logs-of-one-incarnation.md) deal the seeds anew, and the sweep's 1,500 then miss both. Replay them at that commit, and script them as scenarios.
