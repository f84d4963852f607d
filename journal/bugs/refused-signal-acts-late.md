# A signal that was refused acted through an earlier try

**Mended.** Wrong answer.

Found by an independent test of the ingress.

## How it showed

A node's links failed just after a signal had got its aim. The client hung up, and its second try got 422, or 401 after a revocation. The links healed, and the first try approved another draft.

## Cause

An aim was good for as long as its execution, whatever was refused meanwhile.

## Fix

[An aim also stands for the refusals of its order, and for the layout's version](../final-refusals.md), from which all of an ingress's own refusals follow.

## Test

`tools/cases/run http/refused-signal-acts`, `tools/cases/run http/signal-refused-at-the-ingress-acts`. Also `features/aims.rs`.

## Cost

An order that crosses a refusal or a change of the layout fetches another aim.
