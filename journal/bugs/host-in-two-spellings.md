# One host in two spellings counted as two failure domains

**Mended.** Broken promise.

## How it showed

`init-cluster` wrote files for `a.example,a.example.,b.example` and for `fd00::1,fd00:0::1,fd00::2`. [An independent test of the operator's manual](../finds/manual-against-product.md) found it.

## Cause

Hosts were compared as text, apart from capitals.

## Fix

An address is compared by its value, and a name without its final dot.

## Test

`two_spellings_of_a_host_are_one_host`.
