# In a shortage of memory, runs that race two children could wait for ever

**Partly mended.** Hang.

## How it showed

In the simulator, among random plans with too little memory. Three hundred runs each race a child that waits for a signal against one that needs nobody. With room, all end.
In a [shortage](runs-that-grow.md), none did. If the first child only slept for ten seconds, they ended one to each such sleep.

Likewise, one run that went first and then waited for a signal held up hundreds that needed nobody.

## Cause

One run went first, and passed that on to one child at a time. That was the one that slept, so the child that would win waited for memory, behind its own parent.
The sleeper could also be chosen in its own right, on another home, where nothing is known of its rival. And whoever was chosen kept the place until it ended.

## Fix

The rules are in `shard/workflows/precedence.rs`.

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
their turn, the memory is full of runs that wait for the world, and the rest wait with them, as [the documents say](../../docs/operating.md#memory). A large signal still gets 503 from a home that is full.

Letting every awaited child go first would have lost the bound, since a run may have thousands.

## What is left

A race of more than sixteen children, or of more than four by a workflow's own combinator, where all of the first so many sleep. So, too, any race by such a combinator in a child that only has its parent's precedence.
Such children get on only as sleepers stand aside, and may then wait for ever as before. It needs a shortage,
which `status` shows. Use `flow.race`, cancel the run that the others name, or add memory.

Every limit can be exceeded, and a higher one weakens the bound for those who join by a combinator of their own. The test is `and_with_one_that_has_six_sides`.

## Test

In `crates/simulator/tests/features/shortage.rs`: `runs_that_race_a_child_which_sleeps_against_one_which_does_not_end_unaided`, `races_within_races_end_though_the_children_have_other_homes_and_leaders_change`,
`so_do_runs_that_race_them_with_a_combinator_of_their_own` and the one after it, `a_run_that_goes_first_and_sleeps_stands_aside_for_those_that_can_end`, and for the bound `only_a_few_stand_aside_however_long_they_all_sleep` and `a_tree_that_is_joined_…`.

## Cost

In a shortage a home may hold half a room and a few runs more. A child that is put off costs a message, and `status` counts its parent as waiting too. A first run that joins children by a combinator of its own lets four go at once, and not one. A race or a join takes an allocation for each side. No format changed.
