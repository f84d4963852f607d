# A machine that had been cut off put an old manifest back in force

**Mended.** Wrong answer.

Found by an independent test of workers and deploys.

## How it showed

Two builds ran side by side. An old worker was the first to dial a machine again, and the new build's workflow got 404 from then on.

## Cause

One node judged by its own connections at one instant. A known manifest never came back while a worker had the current one.

## Fix

The catalog keeps the order in which manifests first came, and the newest that any worker has is in force. Before a node goes back, it must hear from another machine, and no node that answers may have a worker which it lacks.

## Test

`tools/cases/run workers/cut-machine-reverts-deploy`.

## Cost

Going back takes a poll of the nodes. The stored JSON gains a field, which 6fd6bd7e ignores.
