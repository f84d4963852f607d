# A cut that rejects packets closes the calls of a live leader

**Open.** Broken promise.

## How it showed

In an [independent test under load](../finds/storms.md), a firewall answered a leader's packets with resets for one second, and 16 to 21 of 40 checkouts failed as unresolved.

## Cause

A refused dial is taken to show that the process is gone, and its successor then resolves its calls at once.

## What is left

A reset from a firewall looks like one from the kernel of a killed process.

| option | verdict |
|---|---|
| Always wait the 4 s. | Every call that a killed leader had open would wait too, which `nobody_waits_for_the_word_of_a_process_that_is_gone` forbids. |
| Believe only a link that ended with a FIN. | A killed process with unread bytes sends a reset, so under load it comes to the same. |
| Keep a second connection that carries nothing, and so always ends with a FIN. | It would tell the two apart, at twice the connections. Not built. |

## Test

`replication/rejected-leader-closes-calls`, which is expected to fail.

## Cost

None.
