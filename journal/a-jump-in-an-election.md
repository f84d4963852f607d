# A jump of the clock in a recovery election

A seed of the simulation of signals, with workers, left a shard without a leader for good. No data was at risk.

The winner of a recovery election calls no other until its voters have had time to save its first entry. It allowed twice the time that their grants had taken.
Its clock had jumped by two weeks between the call and the last grant, and both voters then restarted. So it would have waited four weeks. A paused machine would do the same.

| option | verdict |
|---|---|
| Cap the time at that of the longest election | The shard would still wait for two minutes after any long pause. |
| Cap it at this election's own span | It would change the timing for slow disks, for which the rule was made. |
| **A time longer than any election stays open counts as this election's span** | Kept. |

A pause of under a minute still makes the winner wait twice as long, if its voters also fail. The scenario was not run without the fix.
