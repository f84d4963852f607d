# A default that differed between processes reverted a deploy

**Partly mended.** Broken promise.

## How it showed

Found by [an independent test of the SDKs' fixes](../finds/worker-fixes.md). An old Python worker started during a deploy, and the new build's workflow got 404.

## Cause

[A dataclass's defaults had become part of the manifest](new-default-fits-no-build.md). With one such as the host's name, each process brought a new manifest, which is in force at once.

## Fix

A manifest has only the defaults whose text and numbers are literals in the class's module. That also keeps out a secret from the environment. The nodes cannot overlook defaults instead, since stored digests cover them.

That test suspected the same of pydantic and Zod, and both showed it. A model's defaults now follow the rule for dataclasses.

A Zod schema does not tell which source has made it, and leaving out all defaults would pause the replays that meet a new field. So TypeScript looks for the literals in all the loaded scripts outside `node_modules`, which the inspector lists.
At first it listed them anew for each computed default, which [took 7 s for 200 in a large program](../finds/nulls-and-defaults.md). It now lists them once for a manifest.

## What is left

A computed default that equals a literal is taken for one, in both languages. `process.env.REGION || "eu"` is in the manifest only where the setting is missing or `eu`. A boolean always counts as a literal.
A value does not tell which expression has made it. The cure is a second digest, without defaults, by which the nodes order builds. That changes the layout, and has not been tried.

## Test

`tools/cases/run reports/default_reverts_deploy reports/model_default_reverts_deploy reports/zod_default_reverts_deploy`, `sdks/python/tests/test_declarations.py` and `sdks/typescript/test/computed-defaults.test.js`.
`reports/fallback_default_reverts_deploy` and `reports/python_fallback_reverts_deploy` are expected to fail.

## Cost

A new field whose default is computed or imported needs a patch, as in `6fd6bd7e`. In TypeScript, only an import from a package counts.
