# An omitted random id changed when its run was replayed

**Mended.** Wrong answer.

## How it showed

Found by [an independent test of the fixes for released programs](../finds/released-programs-fixes.md). A client left out an id whose default was `uuid4`. The run published one id, and returned another after its worker's restart.

## Cause

[The ingress no longer demanded such a field](time-default-is-refused.md), since a workflow journals what it fills in. But Python journaled only a value that came back whole from its own JSON. One `SecretStr`, one-way alias, `__post_init__` or validator that changes another field prevented that, in silence. TypeScript cannot journal an instance of the application's class.

## Fix

Where the whole value does not come back, Python adds only the defaults to the sender's JSON. It journals that, and gives the code the reading of it, so every replay reads the same.

The ingress again demands a field whose own default cannot be kept. In Python that is a secret, a time in a zone with rules, a field with `exclude`, or a dataclass's default that does not fit its hint. In TypeScript it is an instance of the application's class.

## Test

`tools/cases/run python/default_beside_secret_changes python/default_beside_alias_changes workers/default-instance-changes`, `sdks/python/tests/test_omitted_fields.py` and `sdks/typescript/test/omitted-fields.test.js`.

## Cost

In such a Python value, the default passes through its field's validators, as if the client had sent it. If they refuse it, it is still not journaled. A client of `6fd6bd7e` that leaves out a demanded field gets 400.
