# A declaration called default factories, and so hung an import

**Mended.** Hang.

## How it showed

Found by [an independent test of the release's programs](../finds/released-programs-2.md). A factory imported its own module late, and the worker never started. Another cached a setting before the program had loaded it, so carts got a wrong currency.

## Cause

[To tell whether a default changes](default-is-made-anew.md), the SDK calls its factory. It did so as a row, a signal or a view was declared, and on a thread that the import waited for.

## Fix

A declaration only checks that its type has a JSON form. The codec is made at its first use, or when the worker describes itself. The factory runs on the calling thread, outside any workflow. Only under a profiler does it get a thread.

## Test

`test_no_factory_is_called_by_a_declaration_or_on_another_thread`.

## Cost

A worker still calls each factory a few times more than `6fd6bd7e` does. A pydantic model that has no JSON Schema is now refused at its first use, and not where it is declared.
