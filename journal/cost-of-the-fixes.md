# What the fixes cost

Each [bug's page](bugs/README.md) has its own cost. This one has what they come to together, at `48e7d19` against `a0c8ccc`. Nothing was tuned.

## Speed

Skylark at 30,000 a second for 30 s, in its default layout, by `scripts/measure-host --load '--seconds 30'`. The builds ran in turn on one host of 32 cores.

| round | build | processor time lost to neighbours, s | p50 to the gateway, ms | p99, ms | CPU a checkout, ms | memory, MB |
|--:|---|--:|--:|--:|--:|--:|
| 1 | before | 76.0 | 13.9 | 37.9 | 0.573 | 2,864 |
| | after | 19.9 | 13.0 | 31.5 | 0.604 | 2,806 |
| 2 | before | 5.8 | 10.7 | 15.8 | 0.575 | 2,447 |
| | after | 4.8 | 11.6 | 22.1 | 0.595 | 2,806 |
| 3 | before | 4.8 | 10.8 | 17.0 | 0.578 | 2,479 |
| | after | 3.3 | 11.8 | 18.4 | 0.599 | 2,742 |

Every answer was right in all six, and none was refused. In the last two rounds the neighbours took about as much from both builds. There the fixes take 3 to 4% more CPU and 11 to 15% more memory,
and add about 1 ms to the median, and 6.3 and 1.4 ms to the p99. Neither build kept its p99 under 15 ms on that host.

The p99 is the least sure of these. At `bd28d58`, in an hour when the old build had 12.9 to 14.8 ms, the fixes so far added up to 1 ms to it, and 6 to 9% to the memory.
Three rounds do not tell whether the later fixes or the host made the difference.
The README's figures are from before them. An earlier comparison, at `e36a1ec`, was on a host whose neighbours took up to 198 s. It showed 2 to 7% more CPU, and nothing about the waits.

## Formats

| what | before | after | so |
|---|--:|--:|---|
| messages between nodes | 18 | 21 | The two builds do not link, and there is no rolling restart from one to the other. |
| the data folder | 10 | 13 | An earlier folder is refused, and left as it is. |
| backups | 9 | 12 | Likewise. |
| `plan.json` | 3 | 4 | Likewise. |

Nothing converts one to the other. A cluster of the earlier build cannot be carried over: let its runs end, and begin a new one.

Clients see booking codes that are eight characters longer, incarnations that begin at a random number of up to 2^35, and the status `in_doubt` for a checkout that was killed.

## Availability

- A shard waits for an operator where it used to guess: after two empty or damaged disks, a diverged replica, or a folder from an earlier life.
- A planned stop lasts as long as its slowest outside call.
- A first start waits for every node, and from a cluster file it takes 1.5 s longer.
- A node refuses to start with too few open files for its layout, and refuses work past a share of its memory.
- Code that keeps its thread for 15 s fails, or is paused.
- A cluster whose nodes have all lost their data halts, and so does a first start from a file over a week old. An override may need `--even-in-doubt`.
- Runs wait when their results would outgrow the memory, and a rolling restart waits until tables have been checked.
- A step that has waited for over 4 s makes no outside call while its home is down. After a restore, a listed id makes no idempotent call unless its outside allows it.
- A tuple that skips fields is refused as a value, and so is the use of a row that a split gave to the other side.
- A client gets a retryable error if it fetches large results by the hundred MiB a second, or retries with a new field after an upgrade that has also renamed or converted one.
- An order with 32 KiB unread behind it is sent `100 Continue` first. A queued step that the code has set aside fails once `compensate` has gone ahead of it.
- A leader that is cut off just after its election gives up after 1.5 s, and not 0.3.

## Promises that are narrower

Each of these sentences promises less than it did at `a0c8ccc`. [The changes to tests](test-changes.md) have the smaller ones.

| what the documents now say | why |
|---|---|
| A client that has a token and waits for an answer can be cut off, once clients hold a third of the memory. One client can use up the room of all. | The cost of [a bound on requests](bugs/request-memory.md#cost). Before, the node died. |
| A caller that a node has never heard of may tell it of a growth, from any address. | The cost of [letting a machine come back](bugs/left-behind.md#cost). |
| A replica that turns up with lost work stops its shard, and not only itself. | The cost of [not answering without that work](bugs/serves-after-divergence.md#cost). |
| Two empty or damaged disks wait for an operator, even if the third holds everything. So do two that were restored again. | The cost of [not guessing](bugs/two-bad-disks.md#cost), and [likewise](bugs/restored-again.md#cost). |
| A new or restored shard waits for a coordinator that dies at its first election. | The cost of [never founding it twice](bugs/serves-before-registered.md#cost). |
| A call waits for its workflow's shard if its step is 4 s late, or two wall clocks are 4 s apart. A kill's reply can wait 8 s for a stopped shard. | The cost of [making no call long after a kill](bugs/call-after-kill.md#what-the-first-fix-cost). |
| Runs that have begun can wait for memory, and for as long as more than a few ahead of them sleep. | The cost of [a bound on results](bugs/runs-that-grow.md#cost). Before, the node died. |
| Until an effect's first answer a new leader makes few calls, unless its results are known to be small. | The same. |
| A home refuses everything when its memory is full, also short of 50,000 runs. | The cost of [a bound on inputs and signals](bugs/signal-memory.md#cost). |
| Once a window has lasted 3 s, a request may be refused with no wait. | The cost of [a short line](bugs/overload-by-luck.md#cost). |
| A machine in an empty folder must have the newest cluster file, or be reachable. | No cost, but [a known issue](bugs/second-founding.md). |
| Two hosts must never run one machine at the same address. | No cost. It was always so: [no peer can tell them apart](bugs/two-hosts.md). It has no test. |
| The README says that any crashes lose nothing, and no longer that it survives them. After a power loss, shards also wait for the coordinator. | No cost. The guarantees always said so, and the waits are known issues: [a second restart](bugs/second-restart-waits.md) and [two silent machines](bugs/two-silent-machines.md). |
