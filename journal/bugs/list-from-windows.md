# A list of ids from Windows was accepted, and matched no run

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. Both listed orders were charged again.

## Cause

The advised `jq` command put the carriage return or the byte order mark inside the id.

## Fix

Any listed text with either is refused, and the advised command strips both.

## Test

`tools/cases/run reports/carriage_return_charges_again`, `tools/cases/run reports/byte_order_mark_charges_again`.

## Cost

An id that really ends in a carriage return cannot be listed.
