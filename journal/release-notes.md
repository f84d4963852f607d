# Releases

| release | commit | runtime version | its packages say |
|---|---|--:|---|
| 0.0.1 | `6f4629af` | none | 0.1.0 |
| 0.0.2 | `6fd6bd7e` | 22 | 0.1.0 |
| 0.1.0 | `499d1cdc`, the tag `v0.1.0` | 23 | 0.1.0 |
| 0.2.0 | this one | 24 | 0.2.0 |

The first two were known only by their commits, and were numbered afterwards. The manifests said 0.1.0 throughout, and the third had the tag, so it kept that number and the two before it got lower ones.
The tools that build and open old releases still name them by commit.

[The changelog](../CHANGELOG.md) has a summary of each, and all that an upgrade must check. These are the full notes of the two before 0.2.0.

## 0.1.0: fixed since 0.0.2

[Known issues](../docs/known-issues.md) has what is left of each kind.

### Workflows

- **Only a step whose result the code can no longer read is undone,** in all three languages. Any other step is read or named, and each signal is read once or listed. Nested joins give their signals back.
- **A loser is named, and not undone, while a second try of it stands,** since its undo would reverse both. This narrows the promise that losers are undone.
- No step or child is sent after its undo, whatever it has waited for. A run that was cancelled while paused begins nothing.
- Signals, results and a cancellation reach a worker's code in the journal's order.
- A run that a cancellation, a limit, a defect or a refusal has stopped names the effects and children that stand, and says if any stand from before `continue_as`.
- **No failure, pause, history or search rests on a row that is then rolled back.** A deposed leader's late cancellation of a child cannot make a step run twice.
- A `flow.undo_with` keeps its input when a field is removed. A Rust worker retries as linked code does.
- A retry without end gives its permit to waiting runs. A killed run gives its permits back at once.
- Schedules go by one clock, follow a wrong clock back, and count every time. Stepped hours run once when the clocks change.
- Kills during or after a split, deadlocks and the attempts of a call are reported truly. A failing call's deadline and attempts outlast a failover.
- A backlog of signals cannot fail a workflow that continues.
- A winning child is named if a loser's undo may have reversed one of its steps, even under a key that it computed. A successor's history has the cancellation that it inherited.
- A chain that is stuck after a limited step gives its permit back, and one that repeats a step keeps to its rate.
- A schedule that was put, paused or resumed by a clock far ahead goes on once that is set right. A listing misses no run after a split, or when a home changes to a leader whose clock is up to a minute behind. Beyond that it says `incomplete`.
- `workflows list --state paused` replays workers' sleeping runs too. After a deploy, a worker's run takes up the new code's views, labels and timers.
- An abandon keeps the steps that the history showed as succeeded.
- Permits do not use up a run's 10,000 lines and chains. A step's tries in place keep to its rate.
- The schedule of a workflow that workers no longer declare pauses. A schedule's missed times come again after a short leap of the clock or several, and one that is deleted and put again repeats no time.
- One loss counts once in `rollbacks`, and a discarded action once in a recovery's report.
- A cycle of over 32 runs that wait for one another shows as paused. A child that had no room starts as soon as there is some.
- A deadlock of runs that await children under their workflow's own limit shows as paused.
- An abandoned run's open call counts against its limit on concurrency, so that run may keep its permits for about 25 s.
- After a restore, a clock that goes back does not run the lost cluster's times of a schedule that was resumed or put since.

### Values, workers and clients

- **A value comes back as it was written, is refused, or waits for a build that keeps it.** That covers sets of models, strict schemas, widened numbers and untagged lists.
- **An effect's answer is recorded only by the process that got it,** so a deploy may change the answer's type or meaning. A machine that was cut off cannot revert a deploy.
- No step sees another's context variables, and a function that a handler does not await is not logged by half.
- Deep values, long or many replays, forked children and unhandled rejections do not end a worker. A replay may take 30 s for each activation. One external system's outage holds up no other code of its workers.
- Barred code is tried again after a deploy or a rollback. A Rust worker runs thousands of slow handlers at once, and handlers that read thousands of rows.
- A try that a client has given up cannot act later. Clients take bursts, and `Unavailable` carries the `signal_id` or `trigger_id` to repeat the request with.
- TypeScript's `undefined` comes back as `undefined`, and `z.void()` works. Python writes `IntEnum` keys and combined flags.
- A worker's run journals a default that is random or reads the clock. No two readings share a default's contents, and a rewritten row keeps the null fields that its type lacks.
- A worker's run survives a new field with a default in a step's input. A successor of `continue_as` waits for a build that can read its input.
- A Python workflow that throws a call away with no `await` is paused. `asyncio.wait_for` replays alike on all versions of Python.
- A worker outlives a `sys.exit` in a task, and a dropped run that catches everything. A blocked TypeScript worker ends itself as process 1 too. Resets of a worker's connections bar no code.
- **Python's `gather` treats a finished task alike on every version.** From 3.12 it could charge twice. On 3.15, `TaskGroup.cancel()` undoes no finished step.
- A Python or TypeScript step stores any changing default that it has filled into a row, and waits if it may have moved an item with a null field that its type lacks.
- A Python run pauses if a call goes to a variable that nothing awaits. Its leftovers name other calls and coroutines that it never awaited, also from before `continue_as`.
- Defaults that differ between processes cannot revert a deploy.
- In Rust, a type that wraps itself refuses a number and does not overflow the stack, and values with many flattened hash sets have stable digests.
- Code that is known to kill its workers kills no more under a new leader. A sound run is not blamed for the next request's crash. A large answer does not depose the leader that reads it.
- A Python or TypeScript step that stores an object from its input or another row keeps the null fields that its type lacks.
- In a cluster with no workers, code waits for a build that fits if an input has a number that its integer type cannot hold.
- On Python 3.11 and 3.12, `asyncio.timeout` raises `TimeoutError` in a workflow that has handled a failed `TaskGroup`.
- **Reads of large rows do not make a node close its workers' connections, and with them other clients' calls.** Neither they nor workers' large decisions run a node out of memory.
- A signal that a connected worker's type cannot read gets 400, and does not pause its run. For that, a service with typed signals gets the handler `tidewater.check-signal`, and such a signal takes one query more, of up to 2 s.
- A Rust step stores a random default, or a precise time, that it has filled into a row. In TypeScript, a workflow's changing default replays alike if it is an instance of a class with only public fields.
- A Python worker under `asyncio.eager_task_factory` answers an effect whose `call` ends without waiting. No order of a worker's replies can lose a write.
- A long replay that runs alone after two deaths of workers takes turns with the worker's other work. That is version 2 of the worker protocol, and version 1 still works. A replay ends with its connection.
- In Python and TypeScript, the list that `runs` returns has `incomplete` and `silent` if it may miss runs, and the client logs a warning.

### HTTP

- A refused signal cannot act through an earlier try. Nor can a signal with a start, a `resume`, a drain or a revocation act after its client has hung up.
- A node that may have missed a deploy or a new token answers 503, and not 400, 404 or 422.
- Large bodies cannot make a proxy take the nodes for dead. Large signals with a start, and large answers to queries, cannot run a node out of memory.
- A rolling restart answers waiting and kept-alive clients. A renewed certificate that peers would refuse is not taken.
- Nested models are checked at the ingress, and their references in `openapi.json` are valid.
- **A revoked token is refused by the shard's leader,** even if the ingress has missed the revocation. One wrong clock does not change a token's overlap: an ingress answers 503 if too few machines confirm that it has ended.
- A try that was left in a frozen or cut-off node does not act after a change of leader, or bring back an old price in Skylark. Routes of your own get that fence from `Client::supersede`.
- **A cluster that falls behind its clients' timeouts catches up.** A client that keeps retrying one id gets in ahead of newer ones, and small steps do not keep larger ones out.
- An ingress keeps a reserve for tokens that hold little of its memory, bounds unfinished HTTP/1.1 heads, and lets other addresses past a flood of connections. Changes of tokens and deploys keep no memory.
- Linked code that crashes on three inputs of about one size is held back from such inputs for up to a minute at a time. A step that was taking much memory at two kills of its node pauses, and does not fail.
- A node restarts if a task that a route has spawned keeps its thread for 15 s, and quarantines code that hangs with the lock of the application's own logger.
- A run that a signal starts is traced.
- The console marks what it does not know in charts, graphs and alerts, names the calls that an incident put at risk, and says truly what Cancel and Abandon do.
- **Floods and bursts of HTTP/2 requests cannot run a slow node out of memory.**
- A signal or cancellation from an SDK's client cannot act late, through a proxy, after it was refused. Nor can an order from a command or the console. Each takes one more round trip.
- A revocation names every node that has not saved it. An emptied machine answers 503, and not 401, for a token that it lacks. An empty id gets 400.
- **A try that an SDK's client, a command or the console has given up cannot undo a later change of a schedule, or revoke a newer token.** Each such request takes one more round trip.
- With workflows in workers and a slow flush, an overload does not let a home's whole waitlist in at once. Such a home takes fewer new workflows while all their workers are away.
- A `traceparent` whose ids are too short is ignored.

### Disks, hosts and backups

- **A WAL that is cut short, zeroed at its end or an old copy counts as damaged,** so two of them halt their shard and do not lose work in silence.
- **A shard halts if its logs all end before a commit that the coordinator has saved.** A decommissioned machine on an old disk stops serving once a peer tells it that it is decommissioned.
- **The Helm chart begins a cluster only once, and only from a new cluster file.** It installs under `--wait`.
- Tables are checked for corruption at intervals, as well as after a start.
- One cut link does not stop a shard that has a suspended replica, or keep that replica suspended. A node that restarts while the coordinator is down finds shards that have moved.
- `grow` moves suspended replicas, and moves replicas to distant machines under load. It refuses to give new shards to a dead machine that holds only the coordinator. A machine in `without` gets no replicas on its shared node.
- The coordinator's default number of replicas fits the zones, and `override` works without a whole zone.
- Tables that were away at a start meet their log again when they return, with no override.
- A replaced host saves that it was replaced, and takes no further part. Two hosts behind NAT are told apart.
- Reading a row that is not in the page cache does not unwind through a handler.
- **A restore accounts for every listed call,** also with children, `continue_as` and services that were added since the backup. Two restores share no run id.
- Backups use the bytes that were checked, have their uploads checked, and share no damage. They retry S3's passing errors.
- Retention holds with two fast clocks, on new machines, and after the restore of an empty backup.
- Commands pass over a frozen or cut-off node. A repeated `restart` waits for a stopping machine.
- A dead cluster raises an alert though Prometheus scrapes another. Traces heed `OTEL_SERVICE_NAME`, and keep their credentials.
- A restore passes over listed calls whose outcomes are in the backup, and repeats the lost tries of children and of endless retries under their own keys.
- `backup` saves no empty backup through a node that knows of no service, and does without an unreadable file of its base.
- A split answers queries throughout, holds back only a slow effect's new calls, slows writers that outrun it, and does not wait for calls that no worker has taken.
- Copies of shards and merges stop short of a full disk, and dead rows give their room back on a tight one.
- `drain` and `decommission` wait for the machine's outside calls, `up` waits for its workers' calls, and a full stop with five replicas closes none.
- A replica whose disk has hung for 20 s is suspended, and `override` does without a hung disk. A shard outlives the loss of a zone within which one of its replicas is moving.
- Five replicas finish a recovery election although one disk is slow or one replica cannot hear, and remember a diverged replica through a restart.
- A lone request goes round a cut link in about 0.6 s.
- In the Helm chart, a node's container has only its own machine's key.
- **A copy of a running machine does not vote beside its original.** A process that is resumed from a snapshot steps down once it reaches a peer that has heard it since.
- A disk from before a machine's move and move back does not vote with the host in between.
- **`init --config` sends no token in clear** when it starts before the hosts' names resolve, as the Helm chart's Job did.
- After a restore, a payment is not made again if its repeat is turned away. `workflows list --label restore:unmatched` names the listed calls whose ids no run has had.
- A hung disk or a paused sibling does not stop a node by way of its text log or a new layout. Shards elect leaders beside a disk whose syncs take 10 to 20 s.
- News of disk space goes round a cut link. Renewed certificates and `cluster.json` are written once a full disk has room, and `up` writes `cluster.json` though another machine is dead.
- `certificates` signs with your own authority, even if its name repeats a field, and a renewal that is refused is not installed.
- A decommissioned machine raises no alarm, even in an upgrade, a rolling restart is not said to put calls at risk, and `workflows kill` does not say that a run has failed while it is `killing`.
- A new local cluster leaves the ports of the same user's stopped one alone. For that, `up` keeps links in `~/.local/state/tidewater/ports`.
- Under TLS, a running `up` takes another machine's new host from its cluster file, with no restart, unless two machines swap hosts. A relay cannot make up work in another node's name.
- `init --config` begins a cluster whatever `--tls` or `--no-tls` it has.
- A restored cluster has the runtime version of the build that restores it, so it needs no `finish-upgrade`.
- A passing read error of the storage does not make a restarting node set its WAL aside.
- A shard goes on in a move if the leaving voter restarts while another has two bad links.
- A node needs far less memory to save a shard that holds large values. A shorter retention frees space at once.
- `workflows list --workflow .tidewater/schedule` finds the schedules' runs.
- `init-cluster` ignores spaces, line ends and empty entries in its list, and refuses a bad host before it writes. `up` and `status` warn of zones or domains that differ only in spaces or capitals.
- A restored cluster's file may name its workers' services under `[shards]`. `restore` checks the secret before it writes.
- A node warns of a key that is spoiled. A machine with a space in its name can be drained. An empty `TIDEWATER_LOG` gives `info`.

## New in 0.0.2

### Python, TypeScript and workers

- **[SDKs for Python and TypeScript](../sdks/README.md).** A package carries the server, so neither needs Rust. Each has a `TemporaryCluster`, which takes tests through crashes and rollbacks.
- **Services and workflows can run in [workers](../docs/operating/workers.md):** programs of their own, in those languages or in Rust, which dial the nodes' existing ports. Every `Program` has a `worker` command, and `skylark up` has `--workers`.
  `worker-token` makes a token for given services, and `workers`, `status` and the metrics show who is connected.
- **`tidewater` is a server with no application in it.** A worker [adds its own services](../docs/operating/catalog.md) to any running cluster, and the generated routes and `openapi.json` follow.
  `Application::remote` moves a linked service to workers, with its rows. `services` lists all services.
- A worker with a core to itself can [poll](../docs/operating/workers.md#latency), which shortens its round trips. `Handler::slow` and `Handler::reading_outside` let a Rust handler [block in a worker](../docs/reference/rust-workers.md#handlers).
- In Rust, [`HttpClient`](../docs/reference/http.md#choosing-an-ingress) reaches a cluster from any program, and `Elsewhere` names another program's step. The Rust SDK is now the crate `tidewater-sdk`, which applications still use through `tidewater`.
- [The worker protocol](../sdks/protocol/PROTOCOL.md) is documented, and [one conformance suite](../sdks/conformance/README.md) covers all three languages.
- The simulator has workers, which it kills, pauses and replaces. Set `Workload::RUNS_IN_WORKERS` to have a sweep run one seed in ten again with them.

### Workflows

- **[Schedules](../docs/coding/schedules.md)** start workflows by cron, in any time zone. **[Limits on rate and concurrency](../docs/coding/rate-limits.md)** hold across the cluster, for a workflow, a step or a key.
- **[Sleeping runs](../docs/reference/workflow-rules.md#sleeping-runs) leave memory,** whether they wait for a timer, a signal or a child. A shard holds as many as its disk does, where 50,000 stopped all its starts.
  They slow no failover, and they move in a split. Runs that race sleeping children no longer hang when memory is short.
- **`flow.continue_as`** starts a workflow again under its id with an empty journal, and keeps its unread signals.
- A workflow can [signal another](../docs/coding/workflows.md#signals) and publish [views](../docs/coding/workflows.md#views), a signal can start its workflow, and `Retry::forever()` never fills the journal.
- **A run that fails [names all the work that may still stand](../docs/reference/workflow-rules.md#clean-failures-and-failures-in-doubt):** every step whose outcome is unknown, and every step that
  succeeded after the code gave up waiting and has no undo in its chain. That includes its children's steps. Such a failure `is_in_doubt()`.
- **The loser of a race is undone.** A chain that is dropped before its result is received has its own undos run, even if the run succeeds.
  A join that loses gives back its signals. A chain's `.undo_with` takes an effect too.
- **`flow.retry` does not repeat steps that succeeded.** It goes on from the step that was refused.
- **No step is sent after its undo.** A chain, a child or a retry that was built before `compensate` and polled after it fails with `not sent`.
- **A workflow's result lists the signals that were never read,** and for a success the undos that failed. Another value under a signal's used id is refused, where it was acknowledged and dropped.
- **[A kill](../docs/coding/stopping.md#killing) says of each step whether it happened,** and no call takes effect afterwards unless the result says that one may. `kill --abandon` ends a run at once, for an external system or a shard that is gone.
- Workflows that wait for one another show as paused, with the reason. They used to wait for ever in silence.
- An outside call no longer waits for its workflow's shard when its step is 4 s late, or when two wall clocks disagree.

### State and values

- **[A row belongs to its step's key](../docs/coding/state.md),** so no answer depends on the number of shards, and any service can be split. A split that had been refused goes ahead.
  `Table::nested`, `Counter::nested`, `Pool::nested`, `State::key` and `Scan::next_rows` are new.
- **No [value](../docs/coding/values.md) comes back changed.** Each is read back as it is written, and refused unless it is equal. A field with `skip_serializing`, among others, used to be lost in silence.
- **A rolling deploy drops no field.** A build waits when an input, a row, a result or a signal has a field that the build lacks and that is not `null`.
- **A start joins an existing run only if their inputs are equal.** The same body always joins.
- **A request's body is kept whole, or gets 400.** A byte order mark is accepted.

### Finding and watching runs

- **Every run keeps its [history](../docs/operating/history.md):** input, output, times, steps, attempts, errors and rollbacks. `flow.label` sets labels, and runs are found by id, workflow, state, time or label.
- **[The console](../docs/operating/console.md) finds runs, shows their histories, and signals, resumes, cancels and kills them.** It also shows workers, schedules, limits, and each workflow's rate and wait.
  It works in a narrow window, by keyboard, and behind a proxy that adds a path prefix.
- **Failing calls, and stuck and paused runs,** show in the log, `status`, `GET /v1/trouble` and the metrics. `Unclear::because(error)` gives a failing call's cause. `deploy/prometheus/alerts.yml` has alert rules.
- `incidents` gives [one line for each incident](../docs/operating/console.md#incidents). A timeline names the steps that it lacks after a failover.
- `workflows signal` sends a signal as the operator. Every operator's command to a run is logged.
- **Traces go through OpenTelemetry's SDK,** and obey [its variables](../docs/reference/commands.md#environment-variables): protobuf, TLS, credentials, samplers and resource attributes.

### Surviving faults

- **With one machine down, the others can restart.** A replica that is silent for 5 s is [suspended](../docs/operating/runbook.md#a-suspended-replica), and its shard then survives a restart of either other replica,
  or a power cut of both, with no override. One old or empty disk is still safe. The price is that a suspended replica cannot stand in for
  a second one that fails. That shard waits for the second, or for an override, which loses nothing with sound disks.
- **[Zones](../docs/operating/zones.md).** A cluster goes on through the loss of one zone of three, and a restart after it. With a leader zone, a whole chain costs one round trip between zones.
- **[Five replicas](../docs/operating/replicas.md)** survive the loss of two machines at once, and a power cut after which one never returns.
- **Only [`init`](../docs/operating/starting.md#init) begins a cluster.** Machines that boot without their volumes now wait. They used to be able to begin a second cluster, and repeat its outside calls.
- The log, `status` and the metrics warn of [disks that fill](../docs/operating/starting.md#disk-space). Before the disks are full, new workflows are refused and all else goes on.
- A failover under load takes one flush less. Leaders are evened out while a machine is away. A change of a shard's members no longer makes a later crash close more outside calls.

### Deployment

- **`restart` fails no request behind a load balancer.** Later releases can be [rolled out with no stop](../docs/operating/upgrading.md).
- **A service can join a running cluster,** with [`grow`](../docs/operating/growing.md#adding-a-service). On one host `up` adds new services by itself, and so does `restore`.
- **The layout is stored.** A cluster opens whatever the order of the build's services, and a machine with an empty folder fetches the layout from the others.
- **A machine whose `host` is a name may return at any address.** A name that does not resolve stops no other machine. `up --listen` sets the address to listen on.
- `tokens` makes and revokes [a token for each client](../docs/operating/security.md#a-token-for-each-client) while the cluster runs. A token may be limited to named workflows.
- Nodes take up renewed certificates with no restart, and `restart --rolling` stops at a machine that cannot use its own.
- There is a Dockerfile and [a Helm chart](../docs/operating/kubernetes.md). The image has not been built yet.
- A new crate that depends on Tidewater compiles, from a git URL or from `cargo package`'s output. `cargo install --git` works.

### Backup and restore

- `backup --base` [writes only what is new](../docs/operating/backup.md#only-what-is-new), and backups can be kept in [S3-compatible storage](../docs/operating/backup.md#s3-compatible-storage).
- `backup` outlasts changes of leader, shows its progress, and can be run again after an interruption.
- `restore` goes onto [any machines](../docs/operating/backup.md#restoring): those of a new cluster file, or `--machines N` on one host.
- `restore` refuses a list of calls that it cannot compare, such as a CSV file, an empty one, or one with a mistyped field, and prints what it has read.
- Long-lived workflows go on making outside calls after a restore. Only the listed calls are in doubt, and those of chains that were under way in the backup.
- A listed idempotent call is never repeated under a new key. A run that ends without coming to a call that is listed for it fails in doubt.

### HTTP

- **[Gzip](../docs/reference/http.md#compression)** works in requests and large answers, on every route. The answer to a refused body gives the cause: the limit, the encoding, or the byte that is not UTF-8.
- **[CORS](../docs/reference/http.md#calls-from-a-web-page)** lets web pages call the cluster, from the origins in `--cors-origins` or the cluster file.
- A client that [half-closes](../docs/reference/http.md#clients-that-half-close) its connection gets its answer.

### Speed and disk space

- **Tail latency is shorter on large hosts.** Busy shard threads get [cores of their own](../docs/internals/node.md#threads), and other shards keep off the threads that run workflows.
- **The WAL's writes overlap on a real disk,** through io_uring or threads, and are compressed unless the node is busy and its disk keeps up. Checkpoints keep up on a disk whose syncs take milliseconds.
- **Stored rows are compressed,** and the space of deleted, expired and overwritten rows comes back sooner.
- Reads of a large store are faster. A row that must come from the disk no longer holds up its shard's thread, nor does a scan over many deleted rows. A `put` no longer reads the store.
- A split copies its rows [many times as fast](growth.md#the-speed-of-a-split).
- `skylark load` and `skylark bench` use random checkout ids, give figures for each minute, and can send bursts. At very high rates, `load` no longer reports checkouts as unanswered that it had not sent.
