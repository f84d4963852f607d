# Steps and effects in workers

**The problem.** A linked handler is atomic because it runs on its shard's thread. A worker's is away for a round trip at least, and may be slow, die or run twice. Its key must be guarded
meanwhile, and one flight must still take 6,000 steps a second.

## Guarding a key

Steps a second for one key, in three alternating runs of 2 s. One Python worker had a core, and three real nodes had six, with an 8 ms flush, over loopback, on a host that was busy with other work.
64 clients each ran chains of 100 steps, and their results were checked. [remote-steps.patch](remote-steps.patch) has the two other ways and the script.

| | hold the key while a step is away | always validate on return | **validate, with a line** |
|---|--:|--:|--:|
| a seat from a pool | 4,400–5,400 | 8,100–8,800 | 8,300–9,600 |
| the same, after awaiting 1 ms | 600–670 | 4,600–6,900 | 4,700–6,700 |
| one row, read and written | 4,200–4,600 | 1,150–1,200 | 11,100–12,400 |

Holding the key costs a round trip for each step, and all of a handler's waiting. Validating alone wastes most of its work on a hot row. A line forms only where steps conflict, so the last two columns
differ for seats only by noise. [An earlier trial](worker-protocol.md#guarding-a-key) ranked them alike. What limits the best figures was not profiled.

## Other choices

| question | chosen | rejected |
|---|---|---|
| Where does a return come back in? | At the top of `run_step`, so orphans, splits, kills, dedup records and a full log need no new rule | Checking each of those again where the reply arrives |
| A return would spoil a line that is away | It waits, and is validated afterwards. Takes and blind writes then hold | Joining the line, which runs it again for nothing |
| A step of a line ends without its uses | The rest are called back | Going on. The next step has seen writes that the node has not, and its read would pass against the old bytes. An `over-limit` reply is such an end |
| A Rust handler misses its hints | It is unwound and run again, with its writes kept back until the end. One that is declared slow blocks a thread of its own | Always blocking, which costs two wake-ups for each step with a read, and which the simulator cannot run |
| No worker fits a `record` | The call is ended, and its answer is asked for again later, as for linked code | Keeping the answer, which would hold up splits and kills until a deploy |

## What went wrong

- **The sweeps passed at once, and could not have failed.** The checkers read a leader's transcript of each step. For a remote step that is of the replay, which agrees with the state whatever the worker saw.
  Writing the mutations showed it. The simulated workers now give their handlers' own transcripts, and `checks/validation.rs` compares the two.
- **Admission took a handler's awaiting for a queue.** The time was added to the chain's time outside, but only chains with an effect earned permits for that. Behind a handler of 500 ms, half of 6,000 runs a second were refused, and that did not pass.
  All of an attempt's time at a worker now counts, unless it had to wait for the window. So a queue inside a worker is invisible, and only the window bounds it.
- **Both SDKs cached `table[key]` apart from the key's own row.** The node stores them as one, so a step that wrote one and read the other from a hint would have conflicted for ever.
- **A `resolve` was sent with an empty key** when a paused run was killed, since an intent does not store its key. Code that went by the key would have closed another call. It is now null.
- **One frame could keep a shard's thread for minutes,** by reckoning: each use searches the step's own writes, and no watchdog guards a replay. Its cost is now estimated first.

## Mutations

Against 300 seeds of the generated workload with workers, stopping at about the tenth failure, and against `features/remote_steps`:

| break | failing seeds | failing stories |
|---|--:|--:|
| workers-reads-are-not-validated | 11 of 111 | 9 |
| workers-takes-are-not-validated | 10 of 191 | 2 |
| workers-totals-are-not-validated | 12 of 41 | 1 |
| offered-items-are-not-validated | 10 of 65 | 1 |
| a-line-leaves-unknown-writes | 0 of 300 | 3 |
| a-copy-takes-another-inputs-return | 1 of 300 | 1 |
| a-read-is-answered-unvalidated | 0 of 300 | 1 |
| a-waiting-resolve-is-testified-as-never-called | 1 of 300 | 1 |

## What is left

- Reads, validation and a line's hints wait for a row that is not in memory on the shard's thread. A linked handler is put off instead, and so is a step for its own hints.
- Nested rows get no hints, so each costs a round trip, and in a line also the hints of the steps after it.
- A call that no worker fits keeps its place among its effect's 1,024 open calls. So many of them hold up the rest until the deploy ends.
