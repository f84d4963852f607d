# An empty `TIDEWATER_LOG` hid the log

**Mended.** Broken promise.

## How it showed

`TIDEWATER_LOG=$UNSET` left a node's log empty. `warning` gave `info`, and `TIDEWATER_LOG_FORMAT=JSON` plain text, both without a word. [An independent test of the operator's manual](../finds/manual-against-product.md) found it.

## Cause

The logging library reads an empty level as `error`, and a level that it could not read was ignored.

## Fix

An empty value counts as none, an unknown level gets a warning, and the format may be in capitals.

## Test

`an_empty_level_is_the_default_and_an_unknown_one_is_noticed`.
