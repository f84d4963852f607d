# With one replica down and a second restarted, a shard waits for an operator

**Open** for a second restart within 5 s, and for a power cut from which one machine does not return. Broken promise.
The usual case, in which the first has been down for longer, is mended by [suspending its vote](../suspending-a-voter.md).

## How it showed

One machine stays down, and a process on another restarts with its disk intact. Their shards stop until the first returns, or until an
override. A power cut that leaves one machine dead does the same, and so does a clean stop of them all after which one is missing. Promise 8 says that a restart costs only time.

## Cause

A restarted replica cannot tell its disk from an old one, and promise 8 also says that an old disk never costs a right answer.

## Why no fix is possible with three voters

Let A be up throughout. In one run, C dies and B restarts on its good disk. In another, A's messages are delayed, B and C elect a
leader and confirm x, C dies, and B restarts on a disk from before that election: the very bytes of the first run. A and B have seen
the same in both, so they do the same. To serve in the first run is to lose x in the second. Time does not help, since messages may be
delayed and processes paused for any length. For a power cut, let x be on C and on the disk that B lost.

In general, two quorums must share more replicas than may have forgotten. To go on with f silent and r old disks takes 2f + r + 1
replicas: here four, committing on three. Anything else needs a memory that cannot be copied with the disk. [Receipts](../receipts.md)
were a try at one, and failed for that reason.

The argument was checked in `crates/models`. With the rule that a replica which has not restarted needs only one other's grant, no commit
is lost in 1.5 million states of any restarts on sound disks. With one bad disk it is lost in six steps. So the wait is exactly the price of
surviving an old disk. Only the operator can know that the disks are sound, and the override is how to say so.

## Fix

The argument needs B and C to commit behind A's back, which they cannot once A and B have agreed that C has no vote. We had read it as
covering every case, and it covers only those in which they have had no time to agree. For those there is no fix. The way out was [made safe](override-former-members.md), and is one command for any number of shards.

## What is left

It needs one replica down, and a second restarted before the first is suspended. A replica is not suspended while its shard has a learner or
four voters, and [with a hung disk](hung-voter-is-never-suspended.md) only after 20 s. Bring the first back, or run
`override --all --accept-data-loss`. With sound disks it loses nothing. Starting the dead machine's successor on an empty folder also works.

## Test

`one_machine_stays_down_and_a_second_replicas_process_restarts`, in Skylark's simulation, leaves 2 s between the two, and is expected to fail. With 10 s it passes. The argument does not cover [the newcomer of a move](old-three-wait-for-a-fourth.md). The model's test is
`going_on_with_one_replica_down_and_a_second_restarted_is_safe_only_if_no_disk_can_be_old`.

## Cost

None.
