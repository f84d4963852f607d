# Asking a run

**The problem.** To validate an approval took a signal, a row, two handlers and a polling loop, and 90 to 280 ms. A signal is acknowledged whatever the workflow makes of it.

## What peers do

Temporal's *update* has a validator, which may not block or change state, and whose rejection leaves nothing in the history. An accepted update is in the history, with its result.
In Restate a workflow's other handlers read its state and resolve its durable promises. In DBOS a client sends a message, and reads an event that the workflow publishes.

## The options

| for | option | verdict |
|---|---|---|
| the way in | A new order, line and wait | Signals have some 15 rules on ids, room, aims, order, races, joins and succession, in the node and three SDKs. All would be written twice. |
| | **A signal named `?NAME`** | Chosen. The worker protocol gains two commands, and no wait. |
| naming the question in a reply | Its id, in an envelope around the value | Each SDK's rules on defaults and dropped fields would have to look inside the envelope. |
| | **The number of the wait that took it** | Chosen. The node's proxy knows which signal that was. |
| keeping answers | Only in the journal, with rows written at the run's end | Every end would have to look for answers, and one end could write 10,000 rows. |
| | **A line and a row, in the action that answers** | Chosen. The state machine is unchanged: the row lies among the past signals, which already follow splits and expire. It is keyed by the workflow's id and its start time, because an ending lacks its run's id. |
| a refusal | A validator that leaves no trace, as Temporal's | It could run no handler, and a repeat of the id could get another answer. |
| | **An answer like any other** | Chosen. It costs a line of the journal, and undoes no step. To undo the steps since the question was taken, the node would have to know which of them were for it, and it cannot when questions are handled side by side. |
| a value that only the worker's type rules out | Ask a worker first, as for a signal | That is a query, and so a second flush. |
| | **The run refuses it** | Chosen. |

A replay compares only the kind of an answer. A different value is harmless, since the journal's holds. A refusal that became a reply would leave the code in a state that its client was told had not come about.

## Figures

In the simulator, a question with one step takes less than one and a half times as long as a signal, which is one flush.
On real nodes, with the host at a load of 75 to 185 on 32 cores, 5,000 a second had a p50 of 26 to 34 ms and a p99 of 57 to 121 ms. The goal is a p99 of 15 ms.

On a quiet host the p50 was then 14.6 ms and the p99 20. We guessed at a second flush. It was the [aim](bugs/refused-order-acts.md): the client fetched one, the ingress fetched it again to compare, and then looked for a hang-up, with a PING and a timer.
Each answer with an aim also waited up to a millisecond to share a wake-up.

The look shows that a try was still open after its aim was made. An aim that the client has sent shows the same, so a question now goes to its home with that aim at once, and answers with aims are not held.
In three runs on another quiet host, with no link-time optimisation, the p50 was 11.5 to 11.8 ms and the p99 14.9 to 15.6. The two changes were not timed apart.
Signals and cancellations keep the look, since the manual promises that they do not act after their client has hung up. A client could also keep a run's aim from one question to the next, which would save its first round trip. That was not built.

Each of the three deliberate bugs is caught by a scripted story, and by the sweep of generated workflows within 46 seeds.
