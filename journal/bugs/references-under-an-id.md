# References in a nested model's schema led nowhere

**Mended.** Broken promise.

An independent test of [situations from other systems' reports](../finds/reports.md) found it.

**How it showed.** A workflow took a list of nested pydantic models. A standard validator rejected the whole of `openapi.json`. A discriminator's `mapping` led nowhere too.

**Cause.** Each model's schema has its own `$id` and `$defs`. The document rebased every `$ref` on the outermost schema, and rebased no `mapping`.
The check of a request's body had the same mistake: it looked for a nested model's definitions in the outermost schema, and so left those parts unchecked. A malformed signal was then acknowledged, and paused its run.

**Fix.** Both resolve a reference against the nearest `$id`.

**Test.** `tools/cases/run reports/openapi reports/nested_model_is_not_checked`.

**Cost.** A body that breaks a nested model's schema gets 400 from the ingress.
