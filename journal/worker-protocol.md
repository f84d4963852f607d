# The worker protocol

**The problem.** Services had to be Rust functions in the nodes' own binary. Teams need them as programs of their own, in other languages, without giving up exact rollback or the 15 ms.
[The protocol](../sdks/protocol/PROTOCOL.md) was written first, with [example conversations](../sdks/protocol/README.md), so that the node and the SDKs can be built apart. The node's side is not built. Everything below about
the node comes from reading its code, or from a throwaway trial that ran Skylark's checkout through Python and Node workers.

## Guarding a key

The trial's figures, in steps a second for one key, of 6,000 offered, between Python and a stand-in node 0.2 ms away. [remote-steps.md](remote-steps.md) has those of the real node.

| | hold the key while a step is away | always validate on return | validate, with a line |
|---|--:|--:|--:|
| seats from a pool | 3,100 | 6,000 | no line forms |
| one row, read and written | 3,200 | 320 | 6,000 |

So a step runs freely, and is validated when it returns. A dead worker then leaves nothing to clean up.

## Where the protocol departs from the trial's design

| the first idea | now | why |
|---|---|---|
| A `read` carries all uses so far | Only the new ones, and the node adds the question itself | Bytes grew with the square of the reads. Reads can now overlap, so `gather` over two rows costs one round trip |
| A second use of a counter or pool is a `read` | The worker adds its own takes to the hint | In a line, every step after the first would have paid a round trip, which is what a line is there to avoid |
| A missing row is null | `[]` against `[value]` | A row may hold null |
| A cached run is named by run, incarnation and execution | By its frame's id | The node already knows which execution it sent where. A closed connection then forgets its runs with no further rule |
| Times in microseconds | Milliseconds | Microseconds since 1970 have 16 digits, which sends a frame down JavaScript's slow, exact parser |
| A seed with each activation | One for the run, and draws by SHA-256 | Fewer bytes in the journal, and every language has that function |
| `retry` is a loop in the SDK | A setting of a chain | Only the node has the input of the refused step. A loop round a closure can repeat a step that has succeeded |
| A worker queues work while a request runs alone | It answers `busy` | A queue would hold other runs for up to 30 s, while the worker still answers pings |
| The manifest is in `hello` | After `welcome` | Before it has shown a token, a peer may send only 16 KiB |
| A build that does not fit is remembered by its id | By its worker | An SDK cannot digest all the code that a function imports, so a mended build may keep its id |
| The node keeps a call's time limit | Both do | A worker lets its calls finish when a connection closes, and so needs a limit of its own |

## A race's losers

The node cannot see a worker's branches. Two cases needed a rule.

- **A result that comes in the activation that drops it.** The node has taken it, and the code never hears of it. Giving one result to each activation would avoid that, at a round trip and a journal line for each member of a fan-out.
  So the node must treat it as dropped first. Signals cannot be given back, which is why an activation has one at most, as its first result.
- **A result that a loser had already received,** as when a timeout covers a charge and then a wait. Linked code names that charge if the run fails. The first draft had only `drop`, and a command to dismiss a doubt after the fact, so this run
  would have failed cleanly with the card charged. The command `lost` says it. The dismissal became a flag on the call, as in linked code.

What is left: a result that goes to a task or promise which the code then abandons without cancelling it. The SDKs count it as received, and their guides say so. Noticing it in JavaScript would take a subclass of `Promise`,
and would still miss the losers of `Promise.race`.

A signal that a `gather` or `Promise.all` holds when it times out is read, although the code never sees it. An SDK cannot tell that from a signal which a cancelled branch has acted on, and putting that one back would have it acted on twice.
`lost` could name such signals in a run's ending.

Both gaps [were closed later](remote-workflows.md#what-the-node-cannot-see), and a signal can now be given back.
