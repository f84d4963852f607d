# A late read undid a TypeScript step's write

**Mended.** Lost data.

## How it showed

Found by [an independent test of the SDKs' later fixes](../finds/sdk-fixes-2.md), before any release. A handler began to read a voucher, replaced or removed it, and then awaited the read. The step succeeded, and the voucher paid again.

## Cause

A step [stores the changing defaults that it has read](default-is-made-anew.md). The node's answer came after the write, so the old row was noted with its default, and written last.

## Fix

A reading of a row that the step has since written stores nothing. Python already had that rule.

## Test

`tools/cases/run reports/late_read_undoes_write`.

## Cost

None.
