# One dead gateway of several holds up the checkouts that go to the others

**Open.** Hang.

## How it showed

`skylark up --gateway URL,URL` spreads checkouts over gateways, so that several load generators can each time their own charges. With one of two
refusing connections, the other got 12 charges of about 60, and then none. They go on when the dead one is back. Nothing is lost.

## Cause

All the gateways are behind one effect, and a shard holds steps back by effect. It does so once 16 calls [wait with nothing sent](crashes-leave-many-unresolved.md),
or 1,024 are open. It cannot know which gateway a step is for.

## What is left

All of it. It needs several gateways, which only a load test has. An application with outsides that fail apart should give each an effect of its own.
Start the missing gateway, at its old address.

Not counting the waiting calls was tried, with a build from before they were counted. The well gateway then got all its charges of 120 checkouts, but
921 of 3,000, and then none: the dead one's calls had filled the room. Each of those is closed after 20 s, where now 16 are. That is worse.

An effect for each gateway would mend it. But the workflow would then depend on how many there are, and a run could not be replayed with another list.

Both limits act before an intent is logged, when no code of the outside has seen the input. So a mend needs a new way for an outside to say which of its parts a call is for, and a room for each part.

## Test

`checks/stories/run a_dead_gateway`. Marked as expected to fail.
