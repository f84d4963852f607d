# In a shortage of memory, runs that race two children could wait for ever

**Mended.** Hang.

## How it showed

In the simulator, among random plans with too little memory. Three hundred runs each race a child that waits for a signal against one that needs nobody. With room, all end.
In a [shortage](runs-that-grow.md), none did. If the first child only slept for ten seconds, they ended one to each such sleep.

Likewise, one run that went first and then waited for a signal held up hundreds that needed nobody.

## Cause

One run went first, and passed that on to one child at a time. That was the one that slept, so the child that would win waited for memory, behind its own parent.
The sleeper could also be chosen in its own right, on another home, where nothing is known of its rival. And whoever was chosen kept the place until it ended.

## The first fix, since deleted

The rules were in `shard/workflows/precedence.rs`.

- **A parent waits with its child.** The child's home tells it, with the message that a service uses. So the top of the family stands in a line, and is chosen in its turn.
- **Awaited children have a first of their own,** so a sleeping child never has the place that its parent needs.
- **Rivals go first together.** Each command knows the sides of the races that it was made in. A run favours its first awaited child, and each further one that is a rival of all the favoured.
  Children that are only joined must all end anyway, and still go one at a time. So the first family gets all that it needs to end, whatever other homes have chosen.
- **A combinator of the workflow's own may be a race.** So each command knows its joins too, and up to four children that part at no race or join of `Flow`'s are supposed to be rivals. Only a run that is first in its own right
  supposes so. If its heirs did too, a tree that is joined by such a combinator would go first whole. Known rivals are chosen before any is supposed: at first three supposed ones could keep out the side
  of a `flow.race` that would have won, and runs that used to end waited for ever.
- **One that has not ended in ten seconds stands aside,** and its children lose their precedence with it. It waits like any other when it next needs memory. At most eight of a kind stand aside, and
  none more once they hold half a room.

No rule can both keep a bound and always go on. Whether a run will sleep is known only once it has been given its result, and then it keeps that. So if more than those few sleep in
their turn, the memory is full of runs that wait for the world, and the rest wait with them. A large signal still gets 503 from a home that is full.

Letting every awaited child go first would have lost the bound, since a run may have thousands.

Those rules still hung on a race of more than sixteen children, or of more than four by a workflow's own combinator.

## Fix

The premise was wrong: a run that sleeps need not keep its memory. [Sleeping runs are now evicted](../sleeping-runs.md), parents included, so the one that goes first makes room
whether it ends or sleeps. All the rules about parents, heirs and rivals are gone.

## Test

The tests in `crates/simulator/tests/features/shortage.rs` whose names begin with `runs_that_race`, and `races_within_races_end_…`.
