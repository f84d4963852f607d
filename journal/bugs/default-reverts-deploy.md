# A default that differed between processes reverted a deploy

**Mended.** Broken promise.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). An old Python worker started during a deploy, and the new build's workflow got 404.

## Cause

[A dataclass's defaults had become part of the manifest](new-default-fits-no-build.md). With one such as the host's name, each process brought a new manifest, which is in force at once.

## Fix

A manifest has only the defaults whose text and numbers are literals in the class's module. That also keeps out a secret from the environment. The nodes cannot overlook defaults instead, since stored digests cover them.

That test suspected the same of pydantic and Zod, and both showed it. A model's defaults now follow the rule for dataclasses.

A Zod schema does not tell which source has made it, and leaving out all defaults would pause the replays that meet a new field. So TypeScript looks for the literals in all the loaded scripts outside `node_modules`, which the inspector lists.
At first it listed them anew for each computed default, which [took 7 s for 200 in a large program](../finds/nulls-and-defaults.md). It now lists them once for a manifest.

That left a computed default that equals a literal, such as `process.env.REGION || "eu"` or any boolean, since a value does not tell which expression has made it.
So the nodes also keep each manifest's *outline*: its digest without any default. A new manifest with a known outline is as old as the last one that had it. If the one in force is newer, it is only made known.
The outlines are an optional part of the stored JSON, which a node of `6fd6bd7e` ignores.

## Test

`tools/cases/run reports/default_reverts_deploy reports/model_default_reverts_deploy reports/zod_default_reverts_deploy`, `sdks/python/tests/test_declarations.py` and `sdks/typescript/test/computed-defaults.test.js`.
For outlines, `reports/fallback_default_reverts_deploy`, `reports/python_fallback_reverts_deploy` and `an_old_build_with_another_default…`.

## Cost

A new field whose default is computed or imported needs a patch, as in `6fd6bd7e`. In TypeScript, only an import from a package counts.
A new build that differs from an older one only in defaults counts as a rollback: it is in force once the newer workers have left. A node of `6fd6bd7e` that stores a manifest drops the outlines of the earlier ones.
