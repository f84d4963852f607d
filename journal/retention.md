# Forgetting ids without trusting a clock

**Problem.** An ending is all that keeps an id from running twice. A shard's age came from its leaders' monotonic clocks,
on the guess that these can only run slow. They can jump, as when a virtual machine is moved. In the simulator a jump of
eight days freed an id that was ten seconds old. Random runs had missed it, because their jumps stopped at an hour.

| option | |
|---|---|
| The lesser of what the wall clock and the monotonic clock say has passed | One fault can move both. |
| The median of the three replicas' ages | It also survives a clock that runs fast. But it needs a field in Raft's messages, and a rule for replicas that restart. |
| Count ticks, each for its set length | A busy node's ticks come late, and a week would stretch by as much. |
| **Add up the time between ticks, but at most 0.2 s for each** | Chosen. Ticks are 50 ms apart, so the age is true on a healthy node, and slow on any other. |

No single node can tell that its clock runs fast, so it [compares with its peers](bugs/fast-clock-frees-ids.md).

**A child's ending** had a second way to go too soon: its parent is paused for longer than the retention, sends its step
again, and starts the child anew. The ending names the step that started it, so it now stays until the floor has passed
that run. So it does for [a run that only joined the child](bugs/paused-joiner-reruns-child.md).

**Other uses of the clock** were read for the same fault. Holds for a backup, a split's freeze, an override and a request all
end early after a jump, which costs a retry. Floors step over long runs by name, and pass none that is live. The node reads
the wall clock anew in the turn in which it sees a jump, so no timer fires for it.

A third of the simulator's jumps now go past twice the retention. With the cap removed (`age-by-the-clock`), 14 runs of 600 fail.
