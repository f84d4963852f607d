# Unknown nulls, computed defaults, losers and unsent calls

An independent test of the SDKs' fixes from `f2e257bf` to `ec3d2390`. Finds 1 to 3 are regressions: their scripts pass at `f2e257bf`. Each case's control passes.

## 1. A stray null in an answer or an input makes a later step wait for good (hang)
- **Promise:** the release's guides stop only code that would drop a field that is not null.
- **Trigger:** one build. An effect's answer, or a client's value that a workflow with no schema passes on, has a null field that the schema lacks. A step adds it to a list, and a later one replaces an item.
- **Got** a paused run: "the schema lacks `error`, which is null in a part that may have been moved".
- **Cause:** `copied-nulls.ts`, `Origins.restore`, stores the null. `_copied_nulls.py` does the same with an input.
- **Cases:** `reports/stray_null_stops_step`, `reports/clients_stray_null_stops_step`. [Mended](../bugs/stray-null-stops-step.md).

## 2. A child's unsent call puts its parent in doubt on a node of the release (wrong)
- **Promise:** `docs/operating/growing.md`: before `finish-upgrade`, new nodes use only what old ones can read. `docs/coding/workflows.md`: an unsent call puts no parent in doubt.
- **Trigger:** a Python child with a spare call ends on a new node. A node of `6fd6bd7e` then serves it to a parent that fails.
- **Got** "In doubt (1): step 0 `shop/quote`".
- **Cause:** `proxy/mod.rs`, `Proxy::apply`, did not check the runtime version.
- **Case:** `python/unsent_call_doubts_old_parent`. [Mended](../bugs/unsent-call-doubts-old-parent.md).

## 3. Computed defaults slow a TypeScript worker's start
- **Trigger:** 100 schemas with two computed defaults each, in a process that has loaded ESLint to stand for a large program. This was timed on the SDK alone, once for each build.
- **Got** 7,265 ms to describe them, against 18 ms before. It now takes 226 ms.
- **Cause:** `computed-defaults.ts`, `readNewSources`, had the inspector list every script for each default.
- **Test:** `computed-defaults.test.js`. [Mended](../bugs/default-reverts-deploy.md).

## 4. A default with a literal to fall back on still reverts a deploy (promise)
- **Promise:** an old worker that starts during a deploy does not revert it.
- **Trigger:** the default is `process.env.REGION || "eu"`, or the same in Python. An old worker starts where the setting is missing.
- **Got** 404 for the new build's workflow.
- **Cause:** `isLiteral` and `is_spelled_out` judge the value, and not the expression.
- **Cases:** `reports/fallback_default_reverts_deploy`, `reports/python_fallback_reverts_deploy`. [Mended](../bugs/default-reverts-deploy.md).

## What held

500 random workflows against a scripted node, with nested `p-limit` 3, 5, 6 and 7 and timeouts. Each sent the same steps before and after the new rule for losers, or paused under both, as 92 did.

## Leads

- Those 92 pauses were not examined.
- If one copied null changes how a row reads, `Origins.restore` drops all the nulls that it has traced, and does not wait. That showed in both languages, and is [mended](../bugs/null-comes-back-as-default.md).
- A stored stray null may make its row unreadable to a later build that adds a field of that name which is not nullable.
- A bundler that escapes `"€"` hides that literal, so a replay that meets such a new default would pause.
- The count in "Never awaited, and so not sent (1)" is of names, and not of calls.
