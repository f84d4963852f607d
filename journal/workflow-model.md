# Workflows: async functions, chains and floors

**Problem.** A workflow has to survive its shard's crash and be rewound by other shards' crashes, without its author
seeing a tag. And for the checkout, every hop and every log record is paid 30,000 times a second.

**Choice.** A workflow is an ordinary `async fn`, replayed from a journal of results. Rewinding and failing over are the
same code: drop the future and replay whatever part of the journal survives.

- A `chain` is one journal entry however long it is, and the last result is not journaled at all, since an ended run is
  never replayed. A checkout therefore writes two records at home: its start and its end.
- A chain's keys are given up front, not computed from each step's output. That is less general, but the first shard
  then knows which shard holds the barrier, and the workflow knows which failovers can have touched it.
- Results are journaled in the order that the code saw them, so parallel steps replay the same way.
- Undos are sent side by side, and get the chain's first input. A step's output never comes home, so an undo finds
  what to give back in its own service's state.

`call-or-chain.md` has the measurements of the two ways to take steps.

## Forgetting steps

Each service remembers each step's outcome, so that sending it again is safe. Those memories live in memory and in the
checkpoint's head, never in the store's rows: nearly all are dropped within a tenth of a second, and would have cost
the store an insert and a delete each.

Chains carry their home's *floor*, the oldest run still live. One long run would pin it, so a service whose oldest
memory has not moved for two seconds asks for a floor that lists the runs it steps over.

**A wrong guess.** A new leader replayed rewound runs before it had listed the others. Their chains carried a floor above
runs that were still live, and services forgot those runs' steps and refused them for ever. The simulator found it within
300 seeds.

## Counting rollbacks

A chain that is discarded downstream never comes home, so the workflow cannot count its own rollbacks. Messages that
tell it could arrive after it has ended. So each service also keeps a mark of the attempts that it discarded, and the
retry collects those marks on its way. We first meant to count cuts, but one dead machine with two leaders is two cuts and
one rollback. Attempts alone are not enough either: copies from two attempts can come back as orphans of one cut. So a
report counts only if both its attempt and its cut are new. The services' marks name no cut, and count by attempt alone.

## Admission

The first limit was a fixed number of moving runs, not counting stalled ones, so that one dead shard would not keep
everyone out. On a starved host that fed itself: runs stalled *because* of overload, stopped counting, and let more in.
One such run ended with 7,587 of 360,862 payments unresolved, through needless elections with a long queue of intents.

The window now narrows while most chains come back late, leaving out time spent in outside calls. A single slow shard
delays only a minority, and a slow gateway none.

A full shard used to refuse whoever came next, so each retry was a new lottery. The [independent check](independent-check.md) cut one of six
machines off for 33 s, the other five could carry only about four fifths of the load, and six of 35,700 checkouts were refused thirty times
running. That is about what chance gives when three requests in four are refused. We could have queued the requests, but a queue holds a
connection for each, and its work is stale by the time it is run. Instead the leader remembers when it first refused an id, and each
16 ms of trying earns a place beyond the window. The oldest then fill the shard, and newcomers wait their turn outside. It adds no capacity.
