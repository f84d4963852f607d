# A restore that refused the secret left its data behind

**Mended.** Broken promise.

## How it showed

With a secret of mode 644, `restore --config` wrote the whole store into `.nodes.draft`, and then refused. The manual says that a refusal changes nothing. [An independent test of the operator's manual](../finds/operators-manual.md) found it.

## Cause

The secret was read after the stores had been filled.

## Fix

It is read with the cluster file, before the backup is checked.

## Test

`operator/refused_secret_leaves_data`.
