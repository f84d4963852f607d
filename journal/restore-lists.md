# Which calls a restore doubts

**Problem.** A review that followed the guide to the letter found five wrong answers, each with a control that was right.

| what happened | cause |
|---|---|
| A listed order with a random reference was paid twice, and both runs succeeded. | An idempotency key follows from the input, and the list had no place for the old key. |
| A CSV file and an empty list were accepted, and the charge was sent again. | Any line was a possible id. |
| An order for 900 was confirmed on a charge of 100. | A mistyped field was null, and agreed with everything. A bare id compared nothing at all. |
| A subscription was charged for 0 of 6 months, with nothing listed. | Every run in the backup was in doubt for life, and so were its successors. |
| A listed, charged order got a plain `sold_out`. | Nothing looked at the list unless the run came to the effect. |

## The list

There is one format, and whatever cannot be compared is refused. The five readings of a plain line, and the rules for braces, are gone. Ending bare ids as unknown
[had been tried](bugs/restore-other-charge.md), and left 8,649 of 8,650 honest travelers charged and not booked. A refusal reaches the one person who can mend the list.

Trusting the list for runs in the backup takes a net away: an operator who exported the bank's log and forgot the mailer's used to be safe. So every effect must have a line,
or be named in `--uncalled`. Chains that were under way in the backup stay in doubt whatever the list says. That is bounded, and keeps Skylark's checkouts as safe as they were under `--nothing-in-doubt`.

## When doubt ends

These were weighed on paper. Only the last was built.

| option | verdict |
|---|---|
| After some time | The lost cluster may have been any number of calls ahead. |
| After as many calls as were listed, counted at the home | Needs no new record. But an order at a new price is closed, its code tries again, and the second try is a real charge. |
| When a step agrees with any one line | Two months are listed as 100 and 150, and come out as 150 and 100. Each is then approved on the other's charge. Taking the lines in order fails in the same way if the list has one older call. |
| Only by identity, with no state | The simplest, and it suits a whole log, children and calls side by side. But the lists that the released guide describes have none, and their subscriptions would still stop. |
| **An identity where there is one, and a step that agrees with all the lines that it may be uses one up** | Chosen. Lines that differ and have no identity are refused at the restore. |

Only an effect's shard sees the input of a step in the middle of a chain. So it marks the line in the chain's copy of the terms, and the home journals that as `Write::Met`.
A chain goes only by marks that came home before it was asked for, since its tag covers no others. A run with nothing listed pays one test of an empty list at each step, and no byte.

Wrong guesses on the way:

- **That a call from before the backup could use a line up,** since the journal often has its input. But this month's 100 looks like last month's, and the line would go to the wrong one.
  Such calls only account for lines when the ending is checked, by count.
- **That a key could go to any step that agrees.** A parent never hears that a child has used a line, so each later child would get the same key, and the outside would drop its call as a repeat
  while the run said that it had paid. Without an identity, a key goes only to the listed run's first call of that effect.
- **That an identity which does not match means another call.** With a mistyped name, or `"2"` for `2`, it matches no call, and all are made again. Only another value of the same type rules a step out.

## Formats

`Terms` is stored inside starts and endings, as a list of strings. A new line is a string that begins with `+`, which no JSON does. Lines of format 13 keep their meaning: they last for the run's life.
`Doubt::Before` and `Write::Met` are appended variants.

## What the tests catch

`features/restore_lists.rs` stages each case. `features/restore_sweep.rs` generates payers that loop, pay side by side, or use children, successors or `continue_as`, with either kind of effect and every style of list.
It loses their cluster at a random moment, lets them take other courses amid crashes, and judges them by the bank's ledger.
It runs 200 seeds in the slow tier. Broken one at a time:

| break | caught by |
|---|---|
| a step with other terms uses a line up | a staged case |
| a step from before the list uses a line up | the sweep |
| a key goes to any step | the sweep |
| the listed key is ignored; endings are not checked; `Met` is not replayed; identities are ignored | both |
| a new leader asks for testimony about a listed call | nothing, and rightly: whatever it hears, the call only goes to `resolve` |
