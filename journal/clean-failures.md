# Clean failures, losers and retries

## The problem

Five ordinary workflows gave wrong answers with no fault at all. Each was reproduced in the simulator, beside a control.

| code | what happened |
|---|---|
| `timeout(charge)`, then an error | The charge succeeded, and the failure was clean. So the client would order again. |
| `charge.map_err(add words)` | A doubt became a clean failure. |
| `race(hold, hold)`, then `Ok` | Both rooms stayed held, though each had an undo. |
| `retry(charge > ship)`, with a depot that is busy twice | Three charges, and a success. |
| six holds in `buffer_unordered(4)`, and `compensate` | Two were built and not yet polled. They ran after their undos. |

The first two have one root: the runtime guessed which doubts the code had dealt with, from whether it had polled for them. That took
three lists, and hooks in `join` and `race`.

## What a failure names

Every result is now entered in a ledger as it is journaled. A doubt always counts. A success counts until the code receives it.

| how the code says that it has dealt with one | verdict |
|---|---|
| Afterwards, by handing back the `Failure` | A failure is stored, and has no room for its step's position. A step that succeeded unheard has no failure to hand back. |
| **Beforehand, by a handle: `flow.accounted_for()`** | One flag, as `shielded` is, for both cases. |

Should an undo from `flow.undo_with` clear a step that succeeded unheard? Three guesses at which step it is for were tried on paper: any later one, the next one, and one with
the same service and key. Each calls this failure clean: hold or charge a deposit, name its undo, time out on the charge. So none is made. The price is a failure in doubt
for code that named a refund beforehand, until it says `accounted_for`. To leave it an exact way, a chain's own undo may now be an effect.

## Which losers are undone

| rule | verdict |
|---|---|
| All that the losing side did | It looks right for `race(book(a), book(b))`. But `timeout(loop { basket.push(hold().await) })` was a correct program, and would now report a basket whose holds are gone. Nothing tells the two apart. |
| **Chains whose results no code of the workflow's has received** | No code can rely on those. A join counts as code only if its side is more than a chain. |

The undos leave when the chain is back, and not at the run's end, since a run may sleep for days.

## How a retry goes on

| option | verdict |
|---|---|
| A half-done chain is not retryable | One charge, but the order fails for a depot that was only busy. It is kept for chains outside a retry. |
| Remember each success, and match the next attempt's calls | An input with a fresh reference or a `HashSet` does not match, and is charged again. |
| Send a chain step by step inside a retry | The home has each input, but a timeout would cut the chain in the middle. |
| **The refusal brings the step's input home, and the rest of the chain is sent again** | One more kind of stored failure, and no byte for a chain that succeeds. Old journals do not have that kind, so they replay as they ran. |

My first rule was never to begin an attempt again once any of its steps had succeeded. That breaks a poll, whose step succeeds and whose code says "not yet". So only a step's refusal is held to it.

## Dating a request

A chain, a child and a retry note a logical clock when they are built. One that is older than a compensation with named undos, and is first polled after it, is not sent.
A step that an `async` block builds later still cannot be told from one that the code means to send after `compensate`.

## Journals in flight

Three of these changes alter which steps a run sends. Each asks a patch of the runtime's own, at the moment when it would first act. So only the runs that meet such a case get a line for it, and
one that met it under the earlier build goes on as it began.

## What the generated sagas found

`generated/sagas` compares what each run says with what its steps did. Its first sweep stopped at twelve failing seeds, all below 45: a refused undo, coming out of `compensate` inside an attempt, began the whole attempt again.
The notary's sweep found a loser's undo that `compensate` had sent, that was refused, and that nobody sent again.

Each of the five faults was then put back by itself, and the sweep stopped with over ten failures within its first 15 seeds each time.
