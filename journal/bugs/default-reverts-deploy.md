# A default that differed between processes reverted a deploy

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). An old Python worker started during a deploy, and the new build's workflow got 404.

## Cause

[A dataclass's defaults had become part of the manifest](new-default-fits-no-build.md). With one such as the host's name, each process brought a new manifest, which is in force at once.

## Fix

A manifest has only the defaults whose text and numbers are literals in the class's module. That also keeps out a secret from the environment. The nodes cannot overlook defaults instead, since stored digests cover them.

## Test

`tools/cases/run reports/default_reverts_deploy`, and `sdks/python/tests/test_declarations.py`.

## Cost

A new field whose default is computed or imported needs a patch, as in `6fd6bd7e`.
