# `--keep-tokens` on only some machines gave a cluster that never began

**Mended.** Hang.

## How it showed

With the flag on one machine of three, every `restore` succeeded under the same mark. The machines then refused one another, and `init` said only that they gave no answer. [An independent test of the operator's manual](../finds/manual-against-product.md) found it.

## Cause

The kept tokens are part of the layout, and so of the cluster's id, but were not part of the mark.

## Fix

The mark covers the kept tokens. So `restore` refuses the machine that differs, before it writes anything, and names the flag.

## Test

`operator/keep_tokens_on_one_machine`.
