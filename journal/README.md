# The journal

Why Tidewater is as it is. Each page gives a problem, the options with their figures, and what failed. Figures are from
the build of the time; [docs/reference/performance.md](../docs/reference/performance.md) has the latest, and [what the fixes cost](cost-of-the-fixes.md) how they have moved since. Older pages use some older
words, which [ownership](ownership.md#words) translates.

[Releases](release-notes.md) maps their numbers to commits. [The bugs](bugs/README.md) have an index of their own, which shows which are mended. [What the fixes cost](cost-of-the-fixes.md) and
the [first](promise-check-1.md), [second](promise-check-2.md), [third](promise-check-3.md), [fourth](promise-check-4.md), [fifth](promise-check-5.md), [sixth](promise-check-6.md), [seventh](promise-check-7.md), [eighth](promise-check-8.md), [ninth](promise-check-9.md), [tenth](promise-check-10.md), [eleventh](promise-check-11.md), [twelfth](promise-check-12.md), [thirteenth](promise-check-13.md), [fourteenth](promise-check-14.md) and [fifteenth](promise-check-15.md) checks of the promises go with it, and so does [what became of the admitted limits](admitted-limits.md).

## The data path

| | |
|---|---|
| [full-size](full-size.md) | Where the time went at `499d1cdc`, on 80 machines and on one host |
| [full-size-2](full-size-2.md) | The same after the first rebuild, beside the floor |
| [full-size-3](full-size-3.md) | The same after the second rebuild, and what other settings gave |
| [full-size-4](full-size-4.md) | The same with a core for each node, and with chains logged once |
| [full-size-5](full-size-5.md) | Release 0.2.0 beside the last one, the floor and the peers, and a run of ten minutes |
| [earlier-figures](earlier-figures.md) | Workers, faults, peers, sleepers and real machines, as timed before 0.2.0 |
| [hot-path](hot-path.md), [floor](floor.md) | What a checkout cost there, and what it costs when built from scratch |
| [data-path](data-path.md) | What the rebuilt stages share |
| [edge](edge.md) | The ingress, outside calls and the generator: what each change gained, and why the budgets were missed |
| [direct-starts](direct-starts.md) | Starts with no task; what a wake-up costs the ingress, and why pacing it was not kept |
| [edge-limits](edge-limits.md) | Why the ingress and calls miss their budgets, and why a burst's p99 is its backlog |
| [rows](rows.md) | How an action is logged, held and settled |
| [cost-by-stage](cost-by-stage.md) | One profile by stage, what a third round of trimming gave, and followers that only log |
| [cold-predictors](cold-predictors.md) | Why light nodes are slow, what a turn runs, sorting a turn's work, and what stands in the way of each stage's budget |
| [compressed-entries](compressed-entries.md) | A leader compresses an entry once, for all its replicas |
| [rows-indexes](rows-indexes.md) | Indexes that stay in the cache, and what an entry holds |
| [speculation-bound](speculation-bound.md) | Why late commits still stop a leader, and a patch that bounds them by bytes |
| [runs-path](runs-path.md) | A run's start, chain and end, and its values: what was gained, what stands in the way, and the plan for the engine's crate |
| [runs-path-2](runs-path-2.md) | A derive that proves a value's type, chains on the wire, logging an input once, and parents of many children |
| [shared-shards](shared-shards.md) | Services share shards, so that a node leads one Raft group for each busy thread |
| [one-stop](one-stop.md) | Why this release links with no earlier one, and what a step's owner is |
| [log-once](log-once.md) | The rules by which a shard recovers steps that only another group has logged, and their model |
| [log-once-protocol](log-once-protocol.md) | Logging a chain once in the real protocol: the choices, what it gains, and what a failover then costs |
| [log-once-simulated](log-once-simulated.md) | How the simulator judges and harms a cluster that logs once, and what it found |
| [safe-defaults](safe-defaults.md) | Warnings for those who write applications that became defaults |
| [who-meets-what](who-meets-what.md) | What it takes to meet each open loss and wrong answer, and which an ordinary user can |
| [postgres-steps](postgres-steps.md) | Transactions that take effect once, and why they do not overlap the barrier |
| [safe-operation](safe-operation.md) | Warnings for operators that became defaults |
| [questions](questions.md) | How a client asks a run, and where the answer is kept |
| [map](map.md) | How 100,000 items fit in runs of 10,000 lines, and what a low priority is |
| [serial-workflows](serial-workflows.md) | Where a key's order is kept, and how fast a turn is passed on |
| [kafka](kafka.md) | Where the consumer lives, and how a partition's order reaches the runs |
| [streams](streams.md) | Where a stream's items are kept, and how they reach readers |

## Speculation

| | |
|---|---|
| [tracking-granularity](tracking-granularity.md) | Dependencies by key, or by whole instance |
| [barrier](barrier.md) | Who is told of fates and cuts, and how |
| [escrow](escrow.md) | Counters and pools, against plain rows; waiting or building at the end of the stock |
| [doubt](doubt.md) | Outside calls that a failover leaves in doubt, and the testimony that saves most of them |
| [unknown-reads](unknown-reads.md) | Outcomes whose reads are not known |

## Workflows

| | |
|---|---|
| [workflow-model](workflow-model.md) | Async functions, chains and floors |
| [call-or-chain](call-or-chain.md) | Calling each step, against handing on |
| [workflow-features](workflow-features.md) | Timers, signals, children and the rest |
| [clean-failures](clean-failures.md) | What a failure must name, which of a race's losers are undone, and how a retry goes on |
| [continuing](continuing.md) | Going on under one id with an empty journal, and losing no signal |
| [schedules](schedules.md) | A schedule as a row and a sleeping workflow, in a service with no shards |
| [rate-limits](rate-limits.md) | Limits as queues in rows, and retries that add nothing to the journal |
| [messages-and-views](messages-and-views.md) | Signals between workflows, signal-with-start, and publishing in place of queries |
| [run-states](run-states.md) | A run's explicit states, and its execution as a cache |
| [sleeping-runs](sleeping-runs.md) | Evicting sleeping runs to the store, under ids that services can forget |
| [values](values.md) | How inputs, outputs and rows are encoded, and compared |
| [catalog-and-host](catalog-and-host.md) | Keeping what an application declares apart from the code that runs it |
| [values-read-back](values-read-back.md) | Checking values by a round trip and `==`, and waiting rather than dropping a field |
| [row-ownership](row-ownership.md) | Why a row belongs to its step's key, how it is stored, and how older rows are found |
| [upgrades](upgrades.md) | Two builds side by side, and what replay compares |
| [retention](retention.md) | Forgetting ids without trusting a clock |
| [panics](panics.md) | One door into the application's code, and what a panic means at each place |
| [limits](limits.md) | What a run may send and receive, and how it is stopped |
| [dead-outside](dead-outside.md) | Room for each effect, giving up, and killing a run |
| [run-history](run-history.md) | Keeping and finding what each run did, at little cost |
| [timeline-gaps](timeline-gaps.md) | Naming the steps that a replaced leader took out of a timeline |
| [recalls](recalls.md) | Ending a killed run only once its calls are closed |
| [repair](repair.md) | Pausing at a defect; retrying, settling and forking runs; checking a build against live runs |
| [live-catalog](live-catalog.md) | Keeping workers' manifests in the layout, and which one is in force |
| [worker-protocol](worker-protocol.md) | Code in other processes: guarding a key, and what a worker must say of a race's losers |
| [worker-connections](worker-connections.md) | Where workers dial, and getting round dead and hung ones |
| [tests-without-a-cluster](tests-without-a-cluster.md) | The simulator behind the SDKs' tests, and when its time passes |
| [plain-steps](plain-steps.md) | An ordinary function as a step, and failures that keep their class |
| [worker-speed](worker-speed.md) | Where a remote checkout's time goes; polling, Unix sockets, and dividing a host |
| [worker-values](worker-values.md) | Halving a Python worker's CPU, and what is left in the workflow engine and the node |
| [worker-stalls](worker-stalls.md) | Orderly stops, shares of a window, looking up names, and ten thousand waits in one client |
| [workers-at-twenty-thousand.md](workers-at-twenty-thousand.md) | Why no layout of workers holds 20,000 a second, and how many queued calls a crash closes. |
| [remote-workflows](remote-workflows.md) | The proxy that stands in for a worker's workflow, and results that its code never had |
| [remote-steps](remote-steps.md) | Steps and effects in workers: three ways of guarding a key, measured, and checkers that were blind |
| [Skylark in workers](skylark-in-workers.md) | How `--workers mixed` runs with nothing installed |
| [sdks](sdks.md) | The Python and TypeScript SDKs: their speed, determinism and values |
| [conformance](conformance.md) | One suite for all three SDKs, what it found, and a new user's first mistakes |
| [losers-and-the-gate](losers-and-the-gate.md) | What is undone, what is named, and one gate for all that is sent |
| [held-results](held-results.md) | Which results a Python or JavaScript workflow gives up |
| [own-answers](own-answers.md) | Who records an external system's answer |
| [final-refusals](final-refusals.md) | Making a refusal final |

## Replication and disks

| | |
|---|---|
| [replication-library](replication-library.md) | Which Raft, and how much of it |
| [rejoining](rejoining.md) | Coming back with an old or an empty disk |
| [suspending-a-voter](suspending-a-voter.md) | Restarting with one replica down |
| [disk-space](disk-space.md) | Warning of full disks, and refusing new work before they are |
| [names-and-restarts](names-and-restarts.md) | Machines that move, readiness, restarts behind a load balancer, and the Helm chart |
| [five-replicas](five-replicas.md) | Committing on three of five and recovering with four, and what else assumed three |
| [failover-at-peak](failover-at-peak.md) | Where a failover's time goes at 30,000 checkouts a second |
| [faults-at-the-peak](faults-at-the-peak.md) | A kill, an emptied disk, a rolling restart and an overload against their goals, most of which are missed |
| [zones](zones.md) | Spreading replicas over zones, and gathering leaders in one |
| [replica-owners](replica-owners.md) | Splitting `Replica` into parts with private state |
| [receipts](receipts.md) | Why no replica keeps its vote through a restart, and what one with lost commits does |
| [gray-failure](gray-failure.md) | Noticing a dead, silent or slow machine, and what it costs |
| [placement](placement.md) | When leaders move and go back, crowded machines, what pings and probes cost, and how uneven the load is |
| [bad-links](bad-links.md) | Going round one bad link between two well machines |
| [catching-up](catching-up.md) | Snapshots of any size, and what `caught_up` means |
| [cut-off](cut-off.md) | A machine that only its clients can reach |
| [flush](flush.md) | The log's files, and overlapping flushes |
| [pace](pace.md) | When to seal an entry |
| [settled-store](settled-store.md) | Where settled rows are kept |
| [overlapping-flushes](overlapping-flushes.md) | Direct writes through io_uring or threads, a disk that really takes 8 ms, compression and pacing |
| [store-at-the-peak](store-at-the-peak.md) | What random ids and slow syncs cost the store, and what each change to it gained |
| [tables](tables.md) | The store's own compressed tables, its syncs, and cold reads |
| [store-path](store-path.md) | Rows buffered by family, what compression costs, and rebuilding a replica by its files |
| [store-under-load](store-under-load.md) | Two ceilings on a slow disk, merges that wait out a peak, and copies that go at the pace of commits |
| [cpu-profile](cpu-profile.md) | Where a checkout's CPU and a node's memory go, and what the allocator and a profile-guided build gain |
| [merges-and-the-tail](merges-and-the-tail.md) | Why latency rose from the sixth minute of a run, and the first remedy |
| [cores-for-shard-threads](cores-for-shard-threads.md) | Why busy shard threads get cores of their own, why homes get threads of their own, and what limits the highest rate |
| [holding-the-peak](holding-the-peak.md) | Where the default layout's time goes at 30,000 a second, and what pacing, compression and scheduling gain |
| [shared-faults](shared-faults.md) | Keeping one replica's trouble from the others on its node |
| [real-disks](real-disks.md) | Thirty busy nodes on one disk |

## Speed and size

| | |
|---|---|
| [baseline](baseline.md) | The first build that did the whole job, beside the last |
| [traffic](traffic.md) | Harder traffic for the benchmark, and what its generator costs |
| [latency](latency.md) | From 21 ms to under 15 |
| [node-loop](node-loop.md) | How a node sleeps and talks |
| [loop](loop.md) | Threads that write their own messages, why light nodes are dear, and the old tuning timed alone |
| [a-core-for-each-node](a-core-for-each-node.md) | Where the time of 12 and 24 nodes on one host goes, threads that take turns on a core, and what gained nothing |
| [idle-ticks](idle-ticks.md) | Which ticks an idle replica can do without |
| [a-jump-in-an-election](a-jump-in-an-election.md) | Why the winner of a recovery election could wait for weeks |
| [turns](turns.md) | What a light node's turn costs beside the floor's, the WAL's compression, and a crowded host's scheduling |
| [light-nodes](light-nodes.md) | 80 nodes row by row against the floor, polling in a crowd, and cores by role, UDP and real-time scheduling, which did not close the gap |
| [http-clients](http-clients.md) | Whether HTTP is the ceiling |
| [shared-nodes](shared-nodes.md) | One node for each machine, and which thread does what |
| [performance-by-process](performance-by-process.md) | The figures of the shape before that |
| [performance-shared-nodes](performance-shared-nodes.md) | Each run on one host since, with its build |
| [performance-development-builds](performance-development-builds.md) | The figures of later development builds |
| [release-figures](release-figures.md) | Every run behind the published figures |
| [cost-since-0.0.2](cost-since-0.0.2.md) | The fixes since `6fd6bd7e`, timed against that release |
| [replication-cost](replication-cost.md) | Raft's path, on a node with a hundred replicas |
| [threads-under-load](threads-under-load.md) | Polling, shared writes and more shard threads, and why 12 nodes on one host still miss |
| [crowded-nodes](crowded-nodes.md) | The main thread's budget, batches of Raft's messages, and a profile-guided build |
| [crowded-main-thread](crowded-main-thread.md) | Prefetching, fewer wake-ups and a second thread on 12 nodes, and why the goal is still missed |
| [many-instances](many-instances.md) | Hundreds of instances on one host |
| [copysets](copysets.md) | Replicas in fixed groups of machines, against scattered |
| [real-machines](real-machines.md) | What a real network taught |
| [eighty-machines](eighty-machines.md) | Shared shards and logging once on 80 real machines, beside `499d1cdc` and a bare relay |
| [scaling-by-process](scaling-by-process.md) | The figures for many instances and machines, when each instance was a process |
| [scaling-shared-nodes](scaling-shared-nodes.md) | The same, with one node for each machine |
| [packets](packets.md) | Trunks and a write budget, for throughput on many machines |
| [admission](admission.md) | When to refuse, and whom: a bound on runs, after two windows that learned and were fooled |
| [gate](gate.md) | One gate in place of eight mechanisms of admission, a budget for refusals, and leaving an unfit ingress |
| [timers-due-together](timers-due-together.md) | Why many timers or schedules at one moment no longer hold up other runs |
| [cliffs](cliffs.md) | Much data, and other shapes of work than the checkout: each limit beside its goal |
| [agents-and-reads](agents-and-reads.md) | Inputs as deltas, reads with no flush, and crowds of children |
| [build-settings](build-settings.md) | What one codegen unit and fat link-time optimisation gain, and cost |
| [simpler-admission](simpler-admission.md) | What each rule of admission is worth, and a lock convoy in the load generator |
| [comparison](comparison.md) | Giving Restate and DBOS their best case |

## Operating

| | |
|---|---|
| [supervision](supervision.md) | What `up` owns |
| [init](init.md) | Who founds a cluster, and where its layout is kept |
| [growth](growth.md) | Growing, draining and restarting under load |
| [split-in-one-pass](split-in-one-pass.md) | A split of a full shard under load, which goes on under a new leader |
| [expiry-and-listing](expiry-and-listing.md) | Tables with a lifetime, a shorter retention, and the speed of listing a table |
| [backup](backup.md) | A consistent backup, and a restore that charges nobody twice |
| [backup-by-files](backup-by-files.md) | Backups in the time of what is new, and restores at the speed of a copy |
| [backup-layers](backup-layers.md) | Backups that outlast a change of leader and write only what is new, and restores onto other machines |
| [restore-lists](restore-lists.md) | Which calls a restore doubts, and when that doubt ends |
| [old-folders](old-folders.md) | Testing each build against the folders that a release wrote |
| [http-clients](http-clients.md) | Gzip, CORS, half-closes and OpenTelemetry, off the checkout's path |
| [observability](observability.md) | Watching a cluster without slowing it |
| [incidents](incidents.md) | Who records that a machine was away, dating an outage that nobody saw, and the console |
| [recovery-reports](recovery-reports.md) | Counting what a failover lost, and timing it |
| [security](security.md) | TLS, tokens and fuzzing |
| [restore-accounts](restore-accounts.md) | Accounting for a restore's listed calls |
| [first-rolling-upgrade](first-rolling-upgrade.md) | Keeping runs alive between two real releases |

## Skylark

| | |
|---|---|
| [skylark-state](skylark-state.md) | How its services keep their state |
| [gateway](gateway.md) | The gateway's client, and the fake gateway |
| [drivers](drivers.md) | The load generator and the fault tests |

## Checking

| | |
|---|---|
| [ownership](ownership.md) | Who owns a shard's state, and showing that a refactor changed nothing |
| [test-tiers](test-tiers.md) | Quick and slow tests, CI side by side, and building outside the checkout |
| [manual](manual.md) | The shape of the manual, what was cut, and how CI runs its examples |
| [checks](checks.md) | Deliberate bugs as switches, the check before a merge, the order of CI, and fixed versions |
| [counts](counts.md) | Counting what a checkout costs, in the simulator and under callgrind |
| [simulation](simulation.md) | The simulator, and what it found |
| [model-checks](model-checks.md) | Exhaustive searches of two small models |
| [independent-check](independent-check.md) | Every promise, checked from outside |
| [newcomer-2](newcomer-2.md) | A new user's billing service under faults, and other forms of the unsafe defaults |
| [stalls-on-a-crowded-host](stalls-on-a-crowded-host.md) | Why one of its scenarios needs room |
| attacks on [saved work](attacks-on-saved-work.md), [answers](attacks-on-answers.md), [nodes](attacks-on-nodes.md) and [progress](attacks-on-progress.md) | What fresh readers tried against the fixes, and what held |
| [attacks on the fixes of the wrong answers](attacks-on-the-fixes.md) | Where two new features met: eight findings, and what held |
| [eased-tests](eased-tests.md) | The tests that had been eased, and the failing runs that nobody had explained |
| [outcomes](outcomes.md) | What came of each case and K row of `6fd6bd7e` |
| [test-changes](test-changes.md) | Each change to a fault test, and who checked it |
| [memory-at-a-modest-rate](memory-at-a-modest-rate.md) | Whether memory levels off under a steady load |
| [fixes-of-6fd6bd7e](fixes-of-6fd6bd7e.md) | The independent tests of that release and of its fixes, and what the fixes cost |
