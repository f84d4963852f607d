# `restore:unmatched` found nothing with `--id` or `--since`

**Mended.** Wrong answer.

## How it showed

The label alone listed `ada` and its charge. With `--id ada` or `--since`, the answer was that no run was found, and so that no refund was owed. [An independent test of the operator's manual](../finds/operators-manual.md) found it.

## Cause

A search by id passed over every row that was not a run, a restore's mark included. A mark has no time, so it passed no filter by time.

## Fix

A search by id takes the mark as a candidate. `GET /v1/runs` and `Client::runs` refuse `since` and `until` beside that label.

## Test

`operator/unmatched_id_is_not_found`, `an_unmatched_id_is_found_by_its_id` and `unmatched_ids_cannot_be_sought_by_time`.
