# A test of the fixes to the operator's commands, restores and retention

It tried the fixes of [the test of the operator's tools](operators-manual.md), with unchanged programs. It found no regression.
It also judged the [corrections to the manual](manual-against-product.md). Two of them had weakened a promise that the code could keep.

## Finds

| find | kind | now |
|---|---|---|
| [`--workflow` could not select a schedule's runs](../bugs/schedules-runs-cannot-be-selected.md), and the manual had been changed to say so. | promise | Mended. |
| [A mistyped value gives exit code 1](../bugs/mistyped-value-exits-with-1.md), and the manual had been changed to say so. | promise | Open. The promise is back. |
| By reading: only the HTTP route refused `since` beside `restore:unmatched`. In linked Rust code, `Client::runs` found nothing. | wrong | Both make the same check. Only the route was run. |

The other corrections stand. They name a flag or field in full, add a step, or describe what nothing had promised.

## What held

- **The release's files.** A cluster of `6fd6bd7e` with the zones `east` and ` east` resumed with a warning, and a machine was drained and undrained. Its backup was restored onto three machines, through `init`.
  Folders that the release had restored and begun resumed too. In both, all 6 outcomes were unchanged, and an emptied machine rejoined.
- **`init-cluster`.** Of 14 lists, only two were newly refused, for the hosts `[fd00::1]` and `3`. The check is the one that `up` makes.
- **`restore:unmatched`.** A split cluster of workers was restored onto three machines, with `--keep-tokens` and its services under `[shards]`.
  Each of 260 listed ids was named once: by the label, with `--workflow`, by its id, and in pages of 7. That held again after a growth, and after a second restore.
  An emptied machine rejoined before and after the growth. With all three emptied, `init` refused.
- **Retention.** Under a fast clock, a retention of two hours was cut to one. Of 165 runs, the latest 71 stayed and were listed, which is about an hour's worth.
- **Typed input.** Machines named `db-1.x` and `é 50%#?+` were drained and undrained. Of 17 forms of `--since`, only `19:00:00` was refused.
- **The tests.** The scripts that first showed `unmatched_misses_split_ids` and `shorter_retention_waits` now pass. The five new cases and three new simulations fail without their fixes.

## Leads

- By reading: a restore renews a listed run's ending, but not its rows in the index. A listing may then lose a run that `workflows show` still has.
- By reading: a listed id is not named as unmatched if its new run stays behind in a later split, and its start is then rolled back.
- By reading: a pass that is under way when the retention is shortened does not begin again. The rows behind it wait for an eighth of the new retention.
