# Continuing under one id

## The problem

A journal has limits, so a workflow that lives for ever had to spawn a successor under another id. A signal that came between its last look at the inbox
and its end was acknowledged as durable, and never taken: 11 of 696 deposits at 500 a second, in the simulator. No code could close that window.
And a signal with another value under a used id was acknowledged and dropped.

## Is the successor a new run?

| option | verdict |
|---|---|
| The same run, with its journal cut short | Services keep a dedup record for each step until the run is over, so they would grow for ever. |
| A new run, started in the old one's last action | The start could be discarded with the old run's last result. Rollback would have to give the id back, through any number of runs. |
| An ending that says "continued", and then a start | Orders wait while a run is ending. A run that does nothing but continue is always ending, and could never be killed. |
| **A new run, started once the old one's tag is durable** | It costs a flush for each run. The start is never discarded, and until it is logged the old run takes orders like any whose code has returned. |

One action logs the start and the inheritance, and its settling removes the predecessor. So there is no record of "about to continue": a new leader replays the old run, and comes to the same place.
The predecessor stays among the live runs until then, or a low watermark could pass a run that a new leader would replay.

The successor keeps the first run's `Start`, so a client's retry and a parent's step compare as before.

## Where do the signals' ids go?

| option | verdict |
|---|---|
| All of them, in each inheritance | It grows for ever, and is logged again by each run. |
| The latest 10,000 | At 500 a second, a retry after 20 s is a second deposit. |
| **Rows among the endings** | They expire by the same pass, after the same retention. Only a successor looks one up. |

## When is a signal the same?

The home does not know a signal's type, and bytes differ for a `HashSet` in another order. So it answers with the first value, and the sender compares the two as values.
I first thought that enough. But a type whose default is the time gives another value for the very same request, which a test of starts already had. So the digest of a signal's body is journaled too, as a start's is.

## What an ending lists

An ending is stored by position, and cannot gain a field. The list follows the rest of its row, where an older row has nothing, and costs no stored byte when it is empty.
`Progress::Ended` keeps its fields, so that programs which match on it still compile.

## Can the simulator find these?

`generated/accounts.rs` sends signals to workflows that continue at random moments. With the inbox not handed on, with earlier runs' ids forgotten, or with another value acknowledged,
at least 12 of its first 20 seeds fail.
