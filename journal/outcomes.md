# What came of each bug of 6fd6bd7e

Independent tests of that release left 247 [cases](../tools/cases/README.md), and a reading of its records left 182 [K rows](finds/known.md). Many K rows have a case too, so the two columns overlap.
Bugs that were found later are in [the index](bugs/README.md), and all that are open are in [the known issues](../docs/known-issues.md).

The outcomes are model-labelled. A case's comes from [open.tsv](../tools/cases/open.tsv), which CI enforces, and a K row's from the pages that it links to. Nothing was run again for this page.

| outcome | cases | K rows | means |
|---|--:|--:|---|
| fixed | 239 | 44 | The case passes as a plain test in CI. For a K row, its page says that the bug is mended, or the test is strict again. |
| fixed in part | 2 | 38 | Some forms are mended, and the page says which are left. |
| not reproduced | 0 | 4 | It was looked for, and did not show. |
| impossible | 3 | 11 | Two histories look alike to every live process and need different answers, or a model shows that the wait is needed. |
| tried in vain | 1 | 5 | A fix or a check was built or run, and failed. |
| not reached | 2 | 53 | No fix was built since `6fd6bd7e`. It may have been reproduced, given a test, or judged on paper. |
| out of scope | 0 | 8 | A missed speed goal or a missing feature. Only bugs were worked on. |
| no bug | 0 | 19 | The row disputes a limit whose bug has another row, names a change to a test that was right, or was explained. |
| all | 247 | 182 | |

By kind, the cases that pass are: `loss` 25 of 27, `wrong` 82 of 83, `security` 5 of 5, `crash` 12 of 12, `hang` 54 of 55, `promise` 61 of 63, `stated` 0 of 2.
A case that passes shows only that its own trigger is harmless now. Where its page is still partly open, the note says so.

| case or row | kind, or what went wrong | outcome | evidence | note |
|---|---|---|---|---|
| `admitted/untagged_list_drops_field` | loss | fixed | [untagged-list-drops-field](bugs/untagged-list-drops-field.md) | |
| `admitted/restore_uses_unchecked_read` | wrong | fixed | [restore-uses-unchecked-read](bugs/restore-uses-unchecked-read.md) | |
| `admitted/override_ignores_hung_disk` | hang | fixed | [hung-voter-is-never-suspended](bugs/hung-voter-is-never-suspended.md) | |
| `admitted/upload_is_not_checked` | promise | fixed | [upload-is-not-checked](bugs/upload-is-not-checked.md) | |
| `admitted/log_cut_short` | loss | fixed | [log-tail-lost](bugs/log-tail-lost.md) | Another form is open. |
| `admitted/log_tail_zeroed` | loss | fixed | [log-tail-lost](bugs/log-tail-lost.md) | Another form is open. |
| `admitted/newest_log_file_deleted` | loss | fixed | [log-tail-lost](bugs/log-tail-lost.md) | Another form is open. |
| `admitted/two_old_disks` | loss | fixed | [log-tail-lost](bugs/log-tail-lost.md) | Another form is open. |
| `admitted/old_pair_answers` | wrong | fixed | [log-tail-lost](bugs/log-tail-lost.md) | Another form is open. |
| `admitted/schemaless_handler_drops_field` | loss | impossible | [schemaless-handler-drops-field](bugs/schemaless-handler-drops-field.md) | K11. |
| `admitted/backups_share_damage` | loss | fixed | [backups-share-damage](bugs/backups-share-damage.md) | |
| `admitted/varied_poison` | security | fixed | [varied-poison](bugs/varied-poison.md) | Another form is open. |
| `admitted/zone_lost_during_move` | hang | fixed | [zone-lost-during-a-move](bugs/zone-lost-during-a-move.md) | |
| `admitted/rot_halts_rebuild` | hang | fixed | [rot-after-the-start](bugs/rot-after-the-start.md) | |
| `admitted/hung_disk_then_restart` | hang | fixed | [hung-voter-is-never-suspended](bugs/hung-voter-is-never-suspended.md) | |
| `admitted/suspended_replica_cannot_help` | hang | impossible | [suspending-a-voter](suspending-a-voter.md) | K66. |
| `http/large-body-takes-out-the-proxy` | security | fixed | [large-body-resets-proxy](bugs/large-body-resets-proxy.md) | |
| `http/with-start-fills-memory` | crash | fixed | [requests-and-answers-fill-memory](bugs/requests-and-answers-fill-memory.md) | |
| `http/refused-signal-acts` | wrong | fixed | [refused-signal-acts-late](bugs/refused-signal-acts-late.md) | |
| `http/signal-refused-at-the-ingress-acts` | wrong | fixed | [refused-signal-acts-late](bugs/refused-signal-acts-late.md) | |
| `http/hung-up-with-start-acts` | wrong | fixed | [hung-up-commands-act](bugs/hung-up-commands-act.md) | |
| `http/wrong-404-for-new-token` | wrong | fixed | [stale-node-refuses](bugs/stale-node-refuses.md) | |
| `http/hung-up-revoke-takes-new-token` | wrong | fixed | [hung-up-commands-act](bugs/hung-up-commands-act.md) | |
| `http/hung-up-drain-undoes-undrain` | wrong | fixed | [hung-up-commands-act](bugs/hung-up-commands-act.md) | |
| `http/stale-node-denies-schedule` | wrong | fixed | [stale-node-refuses](bugs/stale-node-refuses.md) | |
| `http/stale-node-refuses-durable-signal` | wrong | fixed | [stale-node-refuses](bugs/stale-node-refuses.md) | |
| `http/token-outlives-its-overlap` | security | fixed | [token-outlives-its-overlap](bugs/token-outlives-its-overlap.md) | |
| `http/unusable-certificate-is-taken` | promise | fixed | [unusable-certificate](bugs/unusable-certificate.md) | |
| `http/restart-cuts-waiting-requests` | promise | fixed | [restart-cuts-requests](bugs/restart-cuts-requests.md) | |
| `http/restart-fails-kept-alive-requests` | promise | fixed | [restart-cuts-requests](bugs/restart-cuts-requests.md) | |
| `http/burst-refuses-with-start` | promise | fixed | [with-start-is-misjudged](bugs/with-start-is-misjudged.md) | |
| `http/finished-bodies-count-as-held` | promise | fixed | [finished-bodies-held](bugs/finished-bodies-held.md) | |
| `http/hung-up-resume-acts` | promise | fixed | [hung-up-commands-act](bugs/hung-up-commands-act.md) | |
| `http/ready-without-a-home` | promise | fixed | [ready-without-a-home](bugs/ready-without-a-home.md) | |
| `http/stalled-start-takes-ten-seconds` | promise | fixed | [waits-are-miscounted](bugs/waits-are-miscounted.md) | |
| `http/operators-signal-needs-a-wait` | promise | fixed | [operators-signal-needs-a-wait](bugs/operators-signal-needs-a-wait.md) | |
| `http/short-patience-fails-a-wait` | promise | fixed | [client-gives-up-on-healthy-cluster](bugs/client-gives-up-on-healthy-cluster.md), [waits-are-miscounted](bugs/waits-are-miscounted.md) | |
| `http/k24-unheard-hang-up` | wrong | fixed | [unheard-hang-up](bugs/unheard-hang-up.md) | Another form is open. |
| `http/k26-fast-clocks-free-ids` | wrong | fixed | [two-fast-clocks](bugs/two-fast-clocks.md) | |
| `http/k39-revoked-token-is-served` | security | fixed | [revoked-token-at-a-cut-node](bugs/revoked-token-at-a-cut-node.md) | |
| `http/k40-restore-revives-token` | security | fixed | [restore-revives-tokens](bugs/restore-revives-tokens.md) | |
| `http/k45-worker-calls-any-service` | stated | not reached | [http](finds/http.md) | |
| `http/k46-token-reaches-others-runs` | stated | not reached | [http](finds/http.md) | |
| `http/k56-token-changes-keep-memory` | promise | fixed | [token-changes-keep-memory](bugs/token-changes-keep-memory.md) | |
| `http/k57-large-queries-fill-memory` | crash | fixed | [requests-and-answers-fill-memory](bugs/requests-and-answers-fill-memory.md) | |
| `http/k123-signal-to-paused-run` | promise | fixed | [paused-run-refuses-signals](bugs/paused-run-refuses-signals.md) | |
| `http/k124-wrong-token-gets-503` | promise | fixed | [stale-node-refuses](bugs/stale-node-refuses.md) | |
| `operator/new_service_cannot_be_listed` | wrong | fixed | [new-service-not-listed](bugs/new-service-not-listed.md) | |
| `operator/new_call_takes_listed_key` | wrong | fixed | [new-call-takes-listed-key](bugs/new-call-takes-listed-key.md) | |
| `operator/whole_log_replays_old_refusals` | wrong | fixed | [whole-log-replays-refusal](bugs/whole-log-replays-refusal.md) | |
| `operator/schedule_runs_again_after_restore` | wrong | fixed | [schedule-runs-again-after-restore](bugs/schedule-runs-again-after-restore.md) | |
| `operator/old_restores_list_is_not_checked` | wrong | fixed | [listed-call-goes-unnoticed](bugs/listed-call-goes-unnoticed.md) | |
| `operator/unrestored_shard_starts_empty` | wrong | fixed | [init-on-unrestored-machines](bugs/init-on-unrestored-machines.md) | |
| `operator/second_restore_repeats_codes` | wrong | fixed | [two-restores-share-run-ids](bugs/two-restores-share-run-ids.md) | It [waits longer](test-changes.md#tests-that-pinned-a-bug-or-could-not-fail). |
| `operator/whole_log_fails_successor` | wrong | fixed | [listed-call-goes-unnoticed](bugs/listed-call-goes-unnoticed.md) | |
| `operator/backup_hangs_on_frozen_node` | hang | fixed | [commands-trust-first-ingress](bugs/commands-trust-first-ingress.md) | |
| `operator/old_restore_never_starts` | hang | fixed | [restored-plans-are-wrong](bugs/restored-plans-are-wrong.md) | |
| `operator/empty_backup_cuts_retention` | promise | fixed | [restored-plans-are-wrong](bugs/restored-plans-are-wrong.md) | |
| `operator/listed_run_cannot_retry_forever` | promise | fixed | [listed-run-fills-journal](bugs/listed-run-fills-journal.md) | |
| `operator/deploy_check_misses_workers_runs` | promise | fixed | [deploy-check-misses-workers](bugs/deploy-check-misses-workers.md) | |
| `operator/repeated_restart_stops_two` | promise | fixed | [commands-miss-earlier-commands](bugs/commands-miss-earlier-commands.md) | |
| `operator/commands_believe_cut_off_node` | promise | fixed | [commands-trust-first-ingress](bugs/commands-trust-first-ingress.md) | |
| `operator/undrain_after_grow_does_nothing` | promise | fixed | [commands-miss-earlier-commands](bugs/commands-miss-earlier-commands.md) | |
| `operator/damaged_base_fails_backup` | promise | fixed | [upload-is-not-checked](bugs/upload-is-not-checked.md) | |
| `python/second_try_is_undone` | loss | fixed | [loser-undoes-its-twin](bugs/loser-undoes-its-twin.md) | |
| `python/second_try_after_a_gather_is_undone` | loss | fixed | [python-read-result-is-undone](bugs/python-read-result-is-undone.md) | |
| `python/first_try_is_undone` | loss | fixed | [loser-undoes-its-twin](bugs/loser-undoes-its-twin.md) | |
| `python/awaited_result_is_undone` | loss | fixed | [python-read-result-is-undone](bugs/python-read-result-is-undone.md) | |
| `python/group_in_a_task_is_undone` | loss | fixed | [python-read-result-is-undone](bugs/python-read-result-is-undone.md) | |
| `python/done_counts_as_received` | loss | fixed | [python-glimpse-hides-result](bugs/python-glimpse-hides-result.md) | |
| `python/callback_counts_as_received` | loss | fixed | [python-glimpse-hides-result](bugs/python-glimpse-hides-result.md) | |
| `python/set_of_models_drops_field` | loss | fixed | [python-model-drops-field](bugs/python-model-drops-field.md) | |
| `python/nested_gather_loses_signals` | loss | fixed | [python-glimpse-hides-result](bugs/python-glimpse-hides-result.md) | |
| `python/awaited_signal_counts_twice` | wrong | fixed | [python-read-result-is-undone](bugs/python-read-result-is-undone.md) | |
| `python/client_reads_wrong_member` | wrong | fixed | [python-value-comes-back-changed](bugs/python-value-comes-back-changed.md) | |
| `python/default_is_made_anew` | wrong | fixed | [default-is-made-anew](bugs/default-is-made-anew.md) | Another form is open. |
| `python/default_renames_a_call` | wrong | fixed | [default-is-made-anew](bugs/default-is-made-anew.md) | Another form is open. Its verdict was [replaced](test-changes.md#tests-that-pinned-a-bug-or-could-not-fail). |
| `python/timer_overtakes_signals` | wrong | fixed | [signals-out-of-order](bugs/signals-out-of-order.md) | |
| `python/value_comes_back_changed` | wrong | fixed | [python-value-comes-back-changed](bugs/python-value-comes-back-changed.md) | |
| `python/unchecked_write` | wrong | fixed | [python-value-comes-back-changed](bugs/python-value-comes-back-changed.md) | |
| `python/resent_signal_counts_twice` | wrong | fixed | [resent-signal-counts-twice](bugs/resent-signal-counts-twice.md) | |
| `python/signals_come_back_reversed` | wrong | fixed | [signals-out-of-order](bugs/signals-out-of-order.md) | |
| `python/handled_group_leaves_doubt` | wrong | fixed | [python-handled-group-leaves-doubt](bugs/python-handled-group-leaves-doubt.md) | |
| `python/nested_gather_hides_a_charge` | wrong | fixed | [python-glimpse-hides-result](bugs/python-glimpse-hides-result.md) | |
| `python/not_required_key_appears` | wrong | fixed | [python-value-comes-back-changed](bugs/python-value-comes-back-changed.md) | |
| `python/deep_union_blocks_worker` | crash | fixed | [worker-ends-over-one-value](bugs/worker-ends-over-one-value.md) | |
| `python/model_with_a_set_blocks_worker` | crash | fixed | [python-model-drops-field](bugs/python-model-drops-field.md) | |
| `python/child_process_stops_worker` | crash | fixed | [worker-ends-over-one-value](bugs/worker-ends-over-one-value.md) | |
| `python/long_replay_kills_worker` | crash | fixed | [replay-outlasts-time-limit](bugs/replay-outlasts-time-limit.md) | It [waits longer](test-changes.md#tests-that-pinned-a-bug-or-could-not-fail). |
| `python/client_collapses_in_a_burst` | hang | fixed | [client-gives-up-on-healthy-cluster](bugs/client-gives-up-on-healthy-cluster.md) | |
| `python/timeout_in_group_pauses` | hang | fixed | [python-run-pauses-on-plain-code](bugs/python-run-pauses-on-plain-code.md) | |
| `python/wait_over_gathers_pauses` | hang | fixed | [python-run-pauses-on-plain-code](bugs/python-run-pauses-on-plain-code.md) | |
| `python/model_set_is_unsorted` | hang | fixed | [python-model-drops-field](bugs/python-model-drops-field.md) | |
| `python/generator_cleanup_escapes` | hang | fixed | [python-run-pauses-on-plain-code](bugs/python-run-pauses-on-plain-code.md) | |
| `python/fix_in_another_file_stays_barred` | hang | fixed | [code-stays-barred](bugs/code-stays-barred.md), [fix-in-another-file-stays-barred](bugs/fix-in-another-file-stays-barred.md) | |
| `python/watchdog_needs_the_gil` | hang | fixed | [python-worker-does-not-end](bugs/python-worker-does-not-end.md) | |
| `python/stop_waits_for_a_thread` | hang | fixed | [python-worker-does-not-end](bugs/python-worker-does-not-end.md) | |
| `python/client_hangs_after_fork` | hang | fixed | [client-gives-up-on-healthy-cluster](bugs/client-gives-up-on-healthy-cluster.md) | |
| `python/newer_python_pauses_runs` | hang | fixed | [newer-python-pauses-runs](bugs/newer-python-pauses-runs.md) | |
| `python/whole_float_pauses_run` | hang | fixed | [python-run-pauses-on-plain-code](bugs/python-run-pauses-on-plain-code.md) | |
| `python/alias_counts_as_dropped` | hang | fixed | [python-model-drops-field](bugs/python-model-drops-field.md) | |
| `python/exception_gets_no_reply` | hang | fixed | [python-run-pauses-on-plain-code](bugs/python-run-pauses-on-plain-code.md) | |
| `python/stop_iteration_gets_no_reply` | hang | fixed | [python-run-pauses-on-plain-code](bugs/python-run-pauses-on-plain-code.md) | |
| `python/short_patience_fails_a_wait` | promise | fixed | [client-gives-up-on-healthy-cluster](bugs/client-gives-up-on-healthy-cluster.md) | |
| `python/forbid_fails_in_a_deploy` | promise | fixed | [python-model-drops-field](bugs/python-model-drops-field.md) | |
| `record/cancelled_run_takes_signals` | wrong | fixed | [signals-out-of-order](bugs/signals-out-of-order.md) | |
| `record/resets_bar_innocent_call` | hang | fixed | [resets-bar-innocent-call](bugs/resets-bar-innocent-call.md) | |
| `record/history_lacks_cancellation` | promise | fixed | [history-lacks-cancellation](bugs/history-lacks-cancellation.md) | |
| `replication/old-host-not-ousted` | loss | fixed | [ousted-host-votes-again](bugs/ousted-host-votes-again.md) | Another form is open. |
| `replication/former-machines-take-over` | wrong | fixed in part | [former-machines-take-over](bugs/former-machines-take-over.md) | The case still shows: behind a cut, the rest is impossible. |
| `replication/two-hosts-behind-nat` | wrong | fixed | [ousted-host-votes-again](bugs/ousted-host-votes-again.md) | Another form is open. |
| `replication/pair-with-a-cut-link` | hang | fixed | [pair-with-a-cut-link](bugs/pair-with-a-cut-link.md) | |
| `replication/suspended-behind-a-cut-link` | hang | fixed | [suspended-behind-a-cut-link](bugs/suspended-behind-a-cut-link.md) | |
| `replication/restart-without-coordinator` | hang | fixed | [restart-without-coordinator](bugs/restart-without-coordinator.md) | |
| `replication/wiped-old-host-ousts-the-new` | hang | fixed | [ousted-host-votes-again](bugs/ousted-host-votes-again.md) | Another form is open. |
| `replication/grow-onto-a-dead-machine` | hang | fixed | [grow-onto-a-dead-machine](bugs/grow-onto-a-dead-machine.md) | |
| `replication/grow-waits-for-a-suspended-machine` | hang | fixed | [grow-waits-for-a-suspended-machine](bugs/grow-waits-for-a-suspended-machine.md) | |
| `replication/lost-hosts-split-the-cluster` | hang | fixed | [ousted-host-votes-again](bugs/ousted-host-votes-again.md) | Another form is open. |
| `replication/far-replica-never-promoted` | hang | fixed | [far-replica-never-promoted](bugs/far-replica-never-promoted.md) | |
| `replication/coordinator-mostly-in-one-zone` | hang | fixed | [coordinator-mostly-in-one-zone](bugs/coordinator-mostly-in-one-zone.md) | |
| `replication/override-refused-for-a-lost-zone` | hang | fixed | [override-refused-for-a-lost-zone](bugs/override-refused-for-a-lost-zone.md) | |
| `replication/quiet-link-is-found-late` | promise | fixed | [quiet-link-is-found-late](bugs/quiet-link-is-found-late.md) | |
| `replication/left-out-machine-is-filled` | promise | fixed | [left-out-machine-is-filled](bugs/left-out-machine-is-filled.md) | |
| `reports/tracing_swallows_signal` | loss | fixed | [javascript-combinator-hides-result](bugs/javascript-combinator-hides-result.md) | |
| `reports/carriage_return_charges_again` | wrong | fixed | [list-from-windows](bugs/list-from-windows.md) | |
| `reports/byte_order_mark_charges_again` | wrong | fixed | [list-from-windows](bugs/list-from-windows.md) | |
| `reports/context_leaks_between_steps` | wrong | fixed | [context-leaks-between-steps](bugs/context-leaks-between-steps.md) | |
| `reports/stepped_hours_run_twice` | wrong | fixed | [stepped-hours-run-twice](bugs/stepped-hours-run-twice.md) | |
| `reports/exit_in_a_task_stops_worker` | crash | fixed | [exit-in-a-task-stops-worker](bugs/exit-in-a-task-stops-worker.md) | |
| `reports/dropped_run_spins_worker` | crash | fixed | [dropped-run-spins-worker](bugs/dropped-run-spins-worker.md) | |
| `reports/watchdog_fails_in_a_container` | hang | fixed | [watchdog-fails-in-a-container](bugs/watchdog-fails-in-a-container.md) | |
| `reports/nested_model_is_not_checked` | hang | fixed | [references-under-an-id](bugs/references-under-an-id.md) | |
| `reports/chart_deadlocks_with_wait` | hang | fixed | [chart-deadlocks-with-wait](bugs/chart-deadlocks-with-wait.md) | |
| `reports/void_output_pauses_run` | hang | fixed | [void-output-pauses-run](bugs/void-output-pauses-run.md) | |
| `reports/keyword_parameter_is_never_called` | hang | fixed | [keyword-parameter-is-never-called](bugs/keyword-parameter-is-never-called.md) | |
| `reports/dead_cluster_raises_no_alert` | promise | fixed | [dead-cluster-no-alert](bugs/dead-cluster-no-alert.md) | |
| `reports/openapi_refers_to_nothing` | promise | fixed | [references-under-an-id](bugs/references-under-an-id.md) | |
| `reports/openapi_mapping_refers_to_nothing` | promise | fixed | [references-under-an-id](bugs/references-under-an-id.md) | |
| `reports/bucket_timeout_is_not_retried` | promise | fixed | [upload-is-not-checked](bugs/upload-is-not-checked.md) | |
| `reports/bucket_conflict_is_not_retried` | promise | fixed | [upload-is-not-checked](bugs/upload-is-not-checked.md) | |
| `reports/bucket_namespace_is_refused` | promise | fixed | [upload-is-not-checked](bugs/upload-is-not-checked.md) | |
| `reports/with_start_is_not_traced` | promise | fixed | [with-start-is-not-traced](bugs/with-start-is-not-traced.md) | |
| `reports/service_name_is_overridden` | promise | fixed | [trace-variables](bugs/trace-variables.md) | |
| `reports/empty_variable_drops_credentials` | promise | fixed | [trace-variables](bugs/trace-variables.md) | |
| `reports/enum_key_cannot_be_written` | promise | fixed | [enum-cannot-be-written](bugs/enum-cannot-be-written.md) | |
| `reports/flags_cannot_be_written` | promise | fixed | [enum-cannot-be-written](bugs/enum-cannot-be-written.md) | |
| `rust/kept_chain_is_undone` | loss | fixed | [kept-chain-is-undone](bugs/kept-chain-is-undone.md) | |
| `rust/widened_float_is_rounded` | loss | fixed | [widened-number-is-rounded](bugs/widened-number-is-rounded.md) | Another form is open. |
| `rust/second_try_in_child_is_undone` | loss | fixed | [loser-undoes-its-twin](bugs/loser-undoes-its-twin.md) | |
| `rust/hedged_try_is_undone` | loss | fixed | [loser-undoes-its-twin](bugs/loser-undoes-its-twin.md) | |
| `rust/nested_join_swallows_signals` | loss | fixed | [nested-join-swallows-results](bugs/nested-join-swallows-results.md) | |
| `rust/boxed_join_swallows_signals` | loss | fixed | [nested-join-swallows-results](bugs/nested-join-swallows-results.md) | |
| `rust/old_row_is_shared` | loss | impossible | [old-row-is-shared](bugs/old-row-is-shared.md) | K16. |
| `rust/cancelled_run_charges` | wrong | fixed | [cancelled-run-charges](bugs/cancelled-run-charges.md) | |
| `rust/cancel_cuts_chain` | wrong | fixed | [stopped-run-hides-charge](bugs/stopped-run-hides-charge.md) | |
| `rust/retried_child_charges_again` | wrong | fixed | [stopped-run-hides-charge](bugs/stopped-run-hides-charge.md) | |
| `rust/joined_retry_hides_hold` | wrong | fixed | [nested-join-swallows-results](bugs/nested-join-swallows-results.md) | |
| `rust/nested_join_keeps_holds` | wrong | fixed | [nested-join-swallows-results](bugs/nested-join-swallows-results.md) | |
| `rust/signals_change_order` | wrong | fixed | [signals-out-of-order](bugs/signals-out-of-order.md) | |
| `rust/poll_gives_up` | wrong | fixed | [poll-gives-up](bugs/poll-gives-up.md) | |
| `rust/step_after_its_undo` | wrong | fixed | [work-after-named-undo](bugs/work-after-named-undo.md) | |
| `rust/stopped_run_hides_charge` | wrong | fixed | [stopped-run-hides-charge](bugs/stopped-run-hides-charge.md) | |
| `rust/loser_keeps_holds` | wrong | fixed | [loser-keeps-holds](bugs/loser-keeps-holds.md) | |
| `rust/refund_overtakes_child` | wrong | fixed | [work-after-named-undo](bugs/work-after-named-undo.md) | |
| `rust/removed_field_changes_undo` | wrong | fixed | [named-undo-loses-field](bugs/named-undo-loses-field.md) | |
| `rust/answer_changes_meaning` | wrong | fixed | [answer-crosses-builds](bugs/answer-crosses-builds.md) | |
| `rust/forever_repeats_first_try` | hang | fixed | [worker-repeats-first-try](bugs/worker-repeats-first-try.md) | |
| `rust/flattened_set_pauses` | hang | fixed | [set-in-flattened-variant](bugs/set-in-flattened-variant.md) | |
| `rust/losing_child_stands` | promise | tried in vain | [losing-child-stands](bugs/losing-child-stands.md) | A child that undoes itself was built, and freed the winner's room. |
| `rust/signal_is_not_retried` | promise | fixed | [worker-does-not-retry-signal](bugs/worker-does-not-retry-signal.md) | |
| `rust/read_spares_loser` | promise | fixed | [loser-undoes-its-twin](bugs/loser-undoes-its-twin.md) | |
| `rust/widened_integer_fails_steps` | promise | fixed | [widened-number-is-rounded](bugs/widened-number-is-rounded.md) | Another form is open. |
| `speculation/failure_outlives_its_cause` | wrong | fixed | [failure-outlives-its-cause](bugs/failure-outlives-its-cause.md) | |
| `speculation/query_refused_on_unsaved_row` | wrong | fixed | [failure-outlives-its-cause](bugs/failure-outlives-its-cause.md) | |
| `speculation/quarantine_outlives_its_cause` | wrong | fixed | [quarantine-outlives-its-cause](bugs/quarantine-outlives-its-cause.md) | |
| `speculation/history_quotes_lost_work` | wrong | fixed | [history-quotes-lost-work](bugs/history-quotes-lost-work.md) | |
| `speculation/search_drops_a_sleeper` | wrong | fixed | [search-drops-a-sleeper](bugs/search-drops-a-sleeper.md) | |
| `speculation/barred_for_a_lost_row` | hang | fixed | [code-stays-barred](bugs/code-stays-barred.md) | |
| `speculation/call_repeats_past_deadline` | promise | fixed | [call-repeats-past-deadline](bugs/call-repeats-past-deadline.md) | |
| `speculation/listing_misses_runs` | wrong | fixed | [listing-misses-runs](bugs/listing-misses-runs.md) | Another form is open. |
| `speculation/history_undercounts_attempts` | wrong | fixed | [failover-forgets-attempts](bugs/failover-forgets-attempts.md) | |
| `speculation/split_freezes_idle_keys` | hang | fixed | [split-freezes-idle-keys](bugs/split-freezes-idle-keys.md) | |
| `speculation/split_never_catches_up` | hang | fixed | [split-never-catches-up](bugs/split-never-catches-up.md) | |
| `speculation/abandoned_schedule_is_dead` | hang | fixed | [trigger-never-runs](bugs/trigger-never-runs.md) | |
| `speculation/failover_renews_deadline` | promise | fixed | [failover-forgets-attempts](bugs/failover-forgets-attempts.md) | |
| `storage/stranded_log_lost` | loss | fixed | [stranded-log-lost](bugs/stranded-log-lost.md) | |
| `storage/store_away_at_start` | loss | fixed | [stranded-log-lost](bugs/stranded-log-lost.md) | |
| `storage/cold_row_poisons_locks` | wrong | fixed | [cold-row-unwinds](bugs/cold-row-unwinds.md) | |
| `storage/put_back_panics` | crash | fixed | [put-back-panics](bugs/put-back-panics.md) | |
| `storage/rebuild_fills_disk` | promise | fixed | [copies-fill-disk](bugs/copies-fill-disk.md) | |
| `storage/catch_up_fills_disk` | hang | fixed | [copies-fill-disk](bugs/copies-fill-disk.md) | |
| `storage/dead_rows_keep_their_room` | promise | fixed | [merges-misjudge-room](bugs/merges-misjudge-room.md) | |
| `storage/short_disks_of_former_members` | promise | fixed | [short-disks-of-former-members](bugs/short-disks-of-former-members.md) | |
| `storage/unreadable_table_stops_node` | promise | fixed | [unreadable-file-stops-node](bugs/unreadable-file-stops-node.md) | |
| `storage/unreadable_wal_stops_node` | promise | fixed | [unreadable-file-stops-node](bugs/unreadable-file-stops-node.md) | |
| `storage/merges_fill_shared_disk` | promise | fixed | [merges-misjudge-room](bugs/merges-misjudge-room.md) | |
| `workers/record-skipped` | wrong | fixed | [answer-crosses-builds](bugs/answer-crosses-builds.md) | |
| `workers/answer-crosses-builds` | wrong | fixed | [answer-crosses-builds](bugs/answer-crosses-builds.md) | |
| `workers/record-added` | wrong | fixed | [answer-crosses-builds](bugs/answer-crosses-builds.md) | |
| `workers/any-hides-failed-chain` | wrong | fixed | [javascript-combinator-hides-result](bugs/javascript-combinator-hides-result.md) | |
| `workers/race-swallows-result` | wrong | fixed | [javascript-combinator-hides-result](bugs/javascript-combinator-hides-result.md) | |
| `workers/limiter-hides-charges` | wrong | fixed | [javascript-combinator-hides-result](bugs/javascript-combinator-hides-result.md) | |
| `workers/catch-swallows-signal` | wrong | fixed | [javascript-combinator-hides-result](bugs/javascript-combinator-hides-result.md) | |
| `workers/refunded-result-is-delivered` | wrong | fixed | [javascript-race-revokes-shared-result](bugs/javascript-race-revokes-shared-result.md) | Another form is open. |
| `workers/loser-is-resumed` | wrong | fixed | [javascript-race-revokes-shared-result](bugs/javascript-race-revokes-shared-result.md) | Another form is open. |
| `workers/strict-input-fails-in-deploy` | wrong | fixed | [strict-input-fails-in-deploy](bugs/strict-input-fails-in-deploy.md) | |
| `workers/cut-machine-reverts-deploy` | wrong | fixed | [cut-machine-reverts-deploy](bugs/cut-machine-reverts-deploy.md) | |
| `workers/undefined-comes-back-null` | wrong | fixed | [undefined-comes-back-null](bugs/undefined-comes-back-null.md) | |
| `workers/unawaited-function-half-commits` | wrong | fixed | [unawaited-function-half-commits](bugs/unawaited-function-half-commits.md) | |
| `workers/new-field-kills-old-worker` | crash | fixed | [worker-ends-over-one-value](bugs/worker-ends-over-one-value.md) | |
| `workers/branch-exception-kills-workers` | crash | fixed | [worker-ends-over-one-value](bugs/worker-ends-over-one-value.md) | |
| `workers/large-answer-in-line-panics` | crash | fixed | [large-answer-in-line](bugs/large-answer-in-line.md) | |
| `workers/queued-effect-stops-others` | hang | fixed | [effect-fills-window](bugs/effect-fills-window.md) | |
| `workers/slow-effect-fills-window` | hang | fixed | [effect-fills-window](bugs/effect-fills-window.md) | |
| `workers/limiter-drops-neighbour` | hang | fixed | [javascript-race-revokes-shared-result](bugs/javascript-race-revokes-shared-result.md) | Another form is open. |
| `workers/retired-limiter-stops-old-runs` | hang | fixed | [retired-limiter](bugs/retired-limiter.md) | |
| `workers/fix-in-called-function-stays-barred` | hang | fixed | [code-stays-barred](bugs/code-stays-barred.md), [fix-in-another-file-stays-barred](bugs/fix-in-another-file-stays-barred.md) | |
| `workers/large-answer-overflows-parser` | hang | fixed | [large-answer-deposes-leaders](bugs/large-answer-deposes-leaders.md), [worker-ends-over-one-value](bugs/worker-ends-over-one-value.md) | |
| `workers/retry-false-closes-connection` | promise | fixed | [worker-ends-over-one-value](bugs/worker-ends-over-one-value.md) | |
| `workers/for-await-is-not-received` | promise | fixed | [javascript-combinator-hides-result](bugs/javascript-combinator-hides-result.md) | |
| `workers/repeated-with-start-is-refused` | promise | fixed | [with-start-is-misjudged](bugs/with-start-is-misjudged.md) | |
| `workflows/queued_step_after_undo` | wrong | fixed | [step-waits-past-its-check](bugs/step-waits-past-its-check.md) | |
| `workflows/queued_retry_after_undo` | wrong | fixed | [step-waits-past-its-check](bugs/step-waits-past-its-check.md) | |
| `workflows/retry_goes_on_after_undo` | wrong | fixed | [step-waits-past-its-check](bugs/step-waits-past-its-check.md) | |
| `workflows/retry_overtakes_losers_undo` | wrong | fixed | [step-waits-past-its-check](bugs/step-waits-past-its-check.md) | |
| `workflows/ended_but_taken` | wrong | fixed | [with-start-is-misjudged](bugs/with-start-is-misjudged.md) | |
| `workflows/trigger_never_runs` | wrong | fixed | [trigger-never-runs](bugs/trigger-never-runs.md) | |
| `workflows/false_deadlock` | wrong | fixed | [false-deadlock](bugs/false-deadlock.md) | |
| `workflows/kill_forgets_attempts` | wrong | fixed | [kill-forgets-attempts](bugs/kill-forgets-attempts.md) | |
| `workflows/permit_shown_held` | wrong | fixed | [killed-run-keeps-permit](bugs/killed-run-keeps-permit.md) | Another form is open. |
| `workflows/taken_time_counts_as_started` | wrong | fixed | [taken-time-counts-as-started](bugs/taken-time-counts-as-started.md) | |
| `workflows/endless_retry_keeps_permit` | hang | fixed | [tries-in-place-share-a-permit](bugs/tries-in-place-share-a-permit.md) | Another form is open. |
| `workflows/chain_keeps_permit` | hang | fixed | [permit-follows-chain](bugs/permit-follows-chain.md) | |
| `workflows/limit_stalls_clock_back` | hang | fixed | [limit-waits-for-old-time](bugs/limit-waits-for-old-time.md) | |
| `workflows/successor_not_cancelled` | hang | fixed | [successor-ignores-cancellation](bugs/successor-ignores-cancellation.md) | |
| `workflows/old_period_outlives_deploy` | hang | fixed | [limit-waits-for-old-time](bugs/limit-waits-for-old-time.md) | |
| `workflows/retry_ignores_compensate` | promise | fixed | [step-waits-past-its-check](bugs/step-waits-past-its-check.md) | |
| `workflows/chain_beats_rate` | promise | fixed | [permit-follows-chain](bugs/permit-follows-chain.md) | |
| `workflows/endless_retry_beats_rate` | promise | fixed | [tries-in-place-share-a-permit](bugs/tries-in-place-share-a-permit.md) | Another form is open. |
| `workflows/endless_retry_at_failover` | promise | fixed | [tries-in-place-share-a-permit](bugs/tries-in-place-share-a-permit.md) | Another form is open. |
| `workflows/limit_misses_unbegun_runs` | promise | fixed | [limit-misses-unbegun-runs](bugs/limit-misses-unbegun-runs.md) | |
| `workflows/abandon_beats_limit` | promise | fixed in part | [abandon-beats-limit](bugs/abandon-beats-limit.md) | The case passes, unless a leader changes during it. |
| `workflows/paused_times_run` | promise | fixed | [schedule-has-several-clocks](bugs/schedule-has-several-clocks.md) | |
| `workflows/due_together_cancelled` | promise | fixed | [due-together-cancelled](bugs/due-together-cancelled.md) | |
| `workflows/times_lost_at_pause` | promise | fixed | [schedule-has-several-clocks](bugs/schedule-has-several-clocks.md) | |
| `workflows/killed_permit_costs_period` | promise | fixed | [killed-run-keeps-permit](bugs/killed-run-keeps-permit.md) | Another form is open. |
| `workflows/many_holders_slow_release` | promise | fixed | [killed-run-keeps-permit](bugs/killed-run-keeps-permit.md) | Another form is open. |
| K1 | Two old disks of one shard lose work | fixed in part | [log-tail-lost](bugs/log-tail-lost.md), [old-logs-of-one-incarnation](bugs/old-logs-of-one-incarnation.md) | An old copy of a whole `DIR` brings its own witness. |
| K2 | A log that is cut short passes for a crash | fixed in part | [log-tail-lost](bugs/log-tail-lost.md) | The last 100 ms before a power cut are not covered. |
| K3 | `init` on lost folders founds a second cluster | fixed in part | [chart-begins-second-cluster](bugs/chart-begins-second-cluster.md), [histories-that-look-alike](bugs/histories-that-look-alike.md) | The chart no longer does it after its first hour. For the command it is impossible. |
| K4 | An override and one old disk lose a commit | impossible | [histories-that-look-alike](bugs/histories-that-look-alike.md) | Only in the coordinator's shard. |
| K5 | An override of five loses a late commit | impossible | [histories-that-look-alike](bugs/histories-that-look-alike.md) | |
| K6 | Five replicas forget a diverged one | fixed | [five-forget-a-diverged-replica](bugs/five-forget-a-diverged-replica.md) | |
| K7 | `--even-in-doubt` sets committed entries aside | impossible | [histories-that-look-alike](bugs/histories-that-look-alike.md) | |
| K8 | A node that is resumed from a snapshot votes | fixed in part | [copied-machine-votes](bugs/copied-machine-votes.md) | Only a peer that has heard it since can stop it. |
| K9 | A copy of a running machine votes | fixed in part | [copied-machine-votes](bugs/copied-machine-votes.md) | A boot is forgotten if all who know of it restart before they have saved it. |
| K10 | An untagged list drops a field | fixed | [untagged-list-drops-field](bugs/untagged-list-drops-field.md) | |
| K11 | A handler with no schema drops a field | impossible | [schemaless-handler-drops-field](bugs/schemaless-handler-drops-field.md) | The loss is still silent. |
| K12 | Backups share damage | fixed | [backups-share-damage](bugs/backups-share-damage.md) | |
| K13 | A first try's undo reverses the second | fixed | [loser-undoes-its-twin](bugs/loser-undoes-its-twin.md) | The loser is named, and not undone. |
| K14 | A nested join swallows signals | fixed | [nested-join-swallows-results](bugs/nested-join-swallows-results.md) | |
| K15 | An undo overtakes its step, and the failure is clean | fixed | [work-after-named-undo](bugs/work-after-named-undo.md) | The step is still sent, and the failure names it. |
| K16 | Keys share a row of `6f4629af` | impossible | [old-row-is-shared](bugs/old-row-is-shared.md) | Waiting was tried and undone. The loss is still silent. |
| K17 | A restored run hides a listed charge | fixed in part | [listed-call-goes-unnoticed](bugs/listed-call-goes-unnoticed.md) | A child of a run that `6f4629af` restored is not checked. |
| K18 | A bare id confirms an order on another's charge | impossible | [lists-that-say-too-little](bugs/lists-that-say-too-little.md) | |
| K19 | A scheduled time runs again after a restore | fixed | [schedule-runs-again-after-restore](bugs/schedule-runs-again-after-restore.md) | |
| K20 | A line with no identity closes another call | fixed in part | [lists-that-say-too-little](bugs/lists-that-say-too-little.md) | A child now tells its parent. The rest is impossible. |
| K21 | A stopped run fails cleanly after a charge | fixed | [stopped-run-hides-charge](bugs/stopped-run-hides-charge.md) | |
| K22 | A loser's holds are neither undone nor named | fixed | [loser-keeps-holds](bugs/loser-keeps-holds.md) | They are named. |
| K23 | A refund overtakes a child's charge | fixed | [work-after-named-undo](bugs/work-after-named-undo.md) | It still can, and the failure names the child. |
| K24 | A try acts after its unheard hang-up | fixed in part | [unheard-hang-up](bugs/unheard-hang-up.md) | Requests without `Tidewater-Aim` are left. |
| K25 | A flattened `HashSet` pauses a replay | fixed | [set-in-flattened-variant](bugs/set-in-flattened-variant.md) | |
| K26 | Two fast clocks free ids | fixed | [two-fast-clocks](bugs/two-fast-clocks.md) | |
| K27 | A clock that is ahead uses a schedule's times up | fixed | [wrong-clock-uses-times-up](bugs/wrong-clock-uses-times-up.md) | |
| K28 | A client takes a scheduled time | fixed in part | [taken-time-counts-as-started](bugs/taken-time-counts-as-started.md) | Only the count was mended. The manual offers such a start. |
| K29 | A limit is passed by uses that it cannot see | not reached | [limits-miss-unseen-uses](bugs/limits-miss-unseen-uses.md) | Impossible for the paused caller. No fix was built for the other three forms. |
| K30 | A removed field changes a named undo | fixed | [named-undo-loses-field](bugs/named-undo-loses-field.md) | |
| K31 | A listing misses runs | fixed in part | [listing-misses-runs](bugs/listing-misses-runs.md) | A clock that is over a minute behind is left. |
| K32 | Rollbacks and attempts are miscounted | fixed in part | [failover-forgets-attempts](bugs/failover-forgets-attempts.md), [loss-counts-twice](bugs/loss-counts-twice.md) | One loss can still count twice. |
| K33 | Innocent code is convicted | fixed | [innocent-code-is-convicted](bugs/innocent-code-is-convicted.md) | |
| K34 | A mistyped `schedules delete` succeeds | fixed | [mistyped-delete-succeeds](bugs/mistyped-delete-succeeds.md) | |
| K35 | A call that is never awaited is not named | fixed in part | [python-call-is-not-awaited](bugs/python-call-is-not-awaited.md) | Most forms in Python. In Rust the compiler warns. |
| K36 | One build records another's answer | fixed | [answer-crosses-builds](bugs/answer-crosses-builds.md) | |
| K37 | Operators are misinformed | not reached | [incident-spans-two-clocks](bugs/incident-spans-two-clocks.md) | The clocks have a test. The override's log line was not looked at. |
| K38 | A client varies a poisonous input | fixed in part | [varied-poison](bugs/varied-poison.md) | It costs a restart a minute. |
| K39 | A silent node takes a revoked token | fixed | [revoked-token-at-a-cut-node](bugs/revoked-token-at-a-cut-node.md) | |
| K40 | A restore revives tokens | fixed | [restore-revives-tokens](bugs/restore-revives-tokens.md) | |
| K41 | One token uses up everybody's memory | fixed in part | [one-token-takes-the-ingress](bugs/one-token-takes-the-ingress.md) | Only the ingress keeps shares. |
| K42 | A flood keeps new clients waiting | fixed in part | [flood-keeps-clients-waiting](bugs/flood-keeps-clients-waiting.md) | |
| K43 | A peer forges another's messages | fixed in part | [named-sender](bugs/named-sender.md) | Relayed work is signed under TLS. |
| K44 | Some credentials cannot be revoked | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K45 | A worker can call any service | not reached | [http](finds/http.md) | Reproduced. |
| K46 | A token reaches others' runs | not reached | [http](finds/http.md) | Reproduced. |
| K47 | Every pod reads all keys | fixed | [pods-read-all-keys](bugs/pods-read-all-keys.md) | |
| K48 | Dependencies are not checked against advisories | tried in vain | [security](security.md) | The SDKs' audit tools could fetch no advisories. |
| K49 | Unfinished heads fill memory | fixed | [endless-heads-fill-memory](bugs/endless-heads-fill-memory.md) | |
| K50 | Backups are not encrypted | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K51 | Ids of dots reach another route | not reached | [dot-checkout-ids](bugs/dot-checkout-ids.md) | It has a test. The contract allows those ids and puts them in the path. |
| K52 | Code that ends its process without a trace | not reached | [poisonous-run](bugs/poisonous-run.md) | |
| K53 | A crash on a pool's thread | not reached | [poisonous-run](bugs/poisonous-run.md) | |
| K54 | A small node with a hundred shards runs out of memory | not reached | [limits-add-up](bugs/limits-add-up.md) | Its test can now fail. Three changes were tried in vain on a like load with workers. |
| K55 | Answers that turn large fill memory | not reached | [runs-that-grow](bugs/runs-that-grow.md) | |
| K56 | Changes of tokens keep memory | fixed | [token-changes-keep-memory](bugs/token-changes-keep-memory.md) | |
| K57 | Queries' answers fill memory | fixed | [requests-and-answers-fill-memory](bugs/requests-and-answers-fill-memory.md) | |
| K58 | Memory rises at the peak | not reproduced | [memory-at-a-modest-rate](memory-at-a-modest-rate.md) | One run at a twelfth of the rate levelled off. That rules out only a large leak. |
| K59 | A node restarts with less memory | not reached | [less-memory-at-restart](bugs/less-memory-at-restart.md) | Reproduced in the simulator. |
| K60 | A node runs out of files | tried in vain | [too-few-files](bugs/too-few-files.md) | |
| K61 | Panics that cannot be caught | tried in vain | [uncatchable-panics](bugs/uncatchable-panics.md) | |
| K62 | An overflow in the allocator restarts two replicas | tried in vain | [verdict-dies-with-node](bugs/verdict-dies-with-node.md) | The trial is kept as a patch. |
| K63 | Each leader counts workers' deaths anew | fixed in part | [new-leader-forgets-deaths](bugs/new-leader-forgets-deaths.md) | The first four deaths stay. |
| K64 | A type that wraps itself overflows the stack | fixed in part | [endless-type](bugs/endless-type.md) | Flattened fields and some enums are left. |
| K65 | No quarantine off Linux | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K66 | A suspended replica cannot help | impossible | [suspending-a-voter](suspending-a-voter.md) | On three machines. The rule for more machines was not built (K170). |
| K67 | A second restart within 5 s waits | impossible | [second-restart-waits](bugs/second-restart-waits.md) | |
| K68 | A hung or moving voter is never suspended | fixed in part | [hung-voter-is-never-suspended](bugs/hung-voter-is-never-suspended.md) | The half about a move did not reproduce in three tries, and was left. |
| K69 | The old three wait for a fourth | fixed in part | [old-three-wait-for-a-fourth](bugs/old-three-wait-for-a-fourth.md) | They must in a move's last few commits. |
| K70 | A zone is lost during a move | fixed | [zone-lost-during-a-move](bugs/zone-lost-during-a-move.md) | |
| K71 | Two emptied disks halt a shard | impossible | [two-empty-disks-wait](bugs/two-empty-disks-wait.md) | |
| K72 | A coordinator of three waits for two silent machines | not reached | [two-silent-machines](bugs/two-silent-machines.md) | The guides call it a limit, which K172 disputes. |
| K73 | A new shard with two damaged logs halts | not reached | [unfounded-shard-halts](bugs/unfounded-shard-halts.md) | |
| K74 | A new shard waits for all its founders | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K75 | An abort waits for the affinity lock | fixed | [abort-waits-for-affinity-lock](bugs/abort-waits-for-affinity-lock.md) | |
| K76 | Code hangs with its own logger's lock | fixed | [hang-with-the-log-locked](bugs/hang-with-the-log-locked.md) | |
| K77 | A route's task blocks the ingress | fixed | [routes-task-keeps-ingress](bugs/routes-task-keeps-ingress.md) | |
| K78 | One dead gateway holds up the others | not reached | [one-gateway-of-several](bugs/one-gateway-of-several.md) | |
| K79 | Calls that fit no worker hold up others | fixed | [unfit-calls-keep-their-room](bugs/unfit-calls-keep-their-room.md) | |
| K80 | Sets among many arrays change a digest | fixed in part | [flattened-set-changes-digest](bugs/flattened-set-changes-digest.md) | The digests that differ from an earlier release's were not looked at. |
| K81 | A table rots while its node runs | fixed | [rot-after-the-start](bugs/rot-after-the-start.md) | |
| K82 | A passing `EIO` condemns all replicas | fixed | [passing-read-error](bugs/passing-read-error.md) | |
| K83 | A split starts over, never ends or freezes keys | fixed in part | [split-never-catches-up](bugs/split-never-catches-up.md), [split-freezes-idle-keys](bugs/split-freezes-idle-keys.md), [long-copies-start-over](bugs/long-copies-start-over.md) | It still starts over under a new leader. |
| K84 | A backup starts over | not reached | [long-copies-start-over](bugs/long-copies-start-over.md) | It has a test. |
| K85 | Runs wait for one another's permits | fixed in part | [permit-deadlock](bugs/permit-deadlock.md) | A deadlock under a workflow's limit shows as paused. One through a limiter does not. |
| K86 | A long cycle is not found | fixed in part | [long-cycle](bugs/long-cycle.md) | |
| K87 | An abandoned schedule starts nothing | fixed | [trigger-never-runs](bugs/trigger-never-runs.md) | |
| K88 | Stuck runs hold the room | tried in vain | [stuck-runs-hold-the-room](bugs/stuck-runs-hold-the-room.md) | |
| K89 | A family multiplies without end | not reached | [stuck-runs-hold-the-room](bugs/stuck-runs-hold-the-room.md) | Reproduced in the simulator. |
| K90 | Small steps keep large ones out | fixed | [small-steps-keep-large-out](bugs/small-steps-keep-large-out.md) | |
| K91 | An effect's first calls hold up the rest | fixed | [first-calls-get-nowhere](bugs/first-calls-get-nowhere.md) | |
| K92 | Suspects take turns | fixed | [suspects-take-turns](bugs/suspects-take-turns.md) | |
| K93 | Cold reads stall a shard's thread | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K94 | Digesting is not sliced | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K95 | A drain waits for a suspended replica | not reached | [drain-waits-for-a-suspended-replica](bugs/drain-waits-for-a-suspended-replica.md) | Reproduced in the simulator. |
| K96 | A parent waits 45 s for its child | fixed in part | [dropped-result-of-a-child](bugs/dropped-result-of-a-child.md) | A lost result did not reproduce. |
| K97 | A new host is refused under TLS | fixed in part | [new-host-is-refused-under-tls](bugs/new-host-is-refused-under-tls.md) | The others need the new file, but no restart. |
| K98 | A node whose folder is emptied stays down | impossible | [folder-away](bugs/folder-away.md) | A start on a full disk was not looked at. |
| K99 | Placing misses a drain | fixed | [placing-misses-a-drain](bugs/placing-misses-a-drain.md) | |
| K100 | The target is missed | out of scope | [performance](../docs/reference/performance.md) | Speed. |
| K101 | The headline is from tmpfs | out of scope | [performance](../docs/reference/performance.md) | Speed. |
| K102 | Other goals are missed | out of scope | [performance](../docs/reference/performance.md) | Speed. |
| K103 | Workers miss 15 ms | out of scope | [performance](../docs/reference/performance.md) | Speed. |
| K104 | Faults at the peak make checkouts late | out of scope | [performance](../docs/reference/performance.md) | Speed. |
| K105 | Faults close over 1% of payments | not reached | [crashes-leave-many-unresolved](bugs/crashes-leave-many-unresolved.md) | That some close is impossible to avoid. How many is disputed (K173). |
| K106 | With workers a kill closes more payments | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K107 | Calls are closed needlessly | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K108 | A failover renews a call's deadline | fixed | [failover-forgets-attempts](bugs/failover-forgets-attempts.md) | |
| K109 | Refusals outlast an outage | not reached | [refusals-outlast-cause](bugs/refusals-outlast-cause.md) | Its test was mended, and another cause was fixed. |
| K110 | A slow external system gets checkouts refused | not reached | [slow-outside-refused](bugs/slow-outside-refused.md) | |
| K111 | A wrong window refuses work | not reached | [shut-window](bugs/shut-window.md) | |
| K112 | A cold start is refused | not reached | [cold-start-refused](bugs/cold-start-refused.md) | |
| K113 | A rate-limited external system is flooded | not reached | [narrow-outside](bugs/narrow-outside.md) | |
| K114 | A flood follows an outage | not reached | [flood-after-outage](bugs/flood-after-outage.md) | |
| K115 | A slow leader keeps the lead | not reached | [excused-for-everything](bugs/excused-for-everything.md) | |
| K116 | Goodput falls as the offer rises | not reached | [simpler-admission](simpler-admission.md) | |
| K117 | A retrying client gets in no sooner | fixed in part | [seniority](bugs/seniority.md) | |
| K118 | Admission misses some slow shards | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K119 | Goodput halves after a whole restart | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K120 | A short stall costs an election | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K121 | Large takes move a leader | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K122 | Timers are late past 20,000 a second | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K123 | A paused run refuses signals for good | fixed | [paused-run-refuses-signals](bugs/paused-run-refuses-signals.md) | |
| K124 | A wrong token gets 503 | fixed | [stale-node-refuses](bugs/stale-node-refuses.md) | |
| K125 | A stop takes over 4 s | not reached | [stop-outlasts-its-limit](bugs/stop-outlasts-its-limit.md) | The guides call it a limit, which K174 accepts only for a call that has left. |
| K126 | A stopped cluster loses its ports | fixed | [stopped-cluster-loses-ports](bugs/stopped-cluster-loses-ports.md) | |
| K127 | An unasked `100 Continue` | impossible | [hung-up-order-acts](bugs/hung-up-order-acts.md) | Until the ingress writes, the client looks like one that has hung up. |
| K128 | The SDKs' clients cannot kill or resume | out of scope | [known](finds/known.md) | A feature. |
| K129 | Expiry was watched for one cycle | not reached | [suspected](../docs/known-issues.md#suspected) | |
| K130 | Much was never tried | fixed in part | [upgrades](finds/upgrades.md) | The rolling upgrade has been. The image, a full Kubernetes cluster, macOS, another S3 and a week's data have not. |
| K131 | The known issues are incomplete | fixed in part | [known-issues](../docs/known-issues.md) | They were rewritten. The suspected rows have no test. |
| K132 | An emptied replica took 158 s, and a node fell silent | not reproduced | [eased-tests](eased-tests.md) | One run, at a lower rate. |
| K133 | A restart in a move, among bad links, stops the shard | fixed | [winner-gives-up-in-a-move](bugs/winner-gives-up-in-a-move.md) | The 11 seeds were not kept, so their fault was staged anew. The shard still stops if the three that stay have no sound link. |
| K134 | Checkouts outlasted a machine's absence | fixed in part | [speculation](finds/speculation.md), [seniority](bugs/seniority.md) | Reproduced only in overload, which fits K117. It was not run again after that fix. |
| K135 | Random faults at the peak get 6.6% refused | out of scope | [failover-at-peak](failover-at-peak.md) | Speed. It was not bisected. |
| K136 | 400 shards are slower than before | out of scope | [cost-since-0.0.2](cost-since-0.0.2.md) | Speed. Only the fixes were timed. |
| K137 | Paused workers were found dead | not reproduced | [eased-tests](eased-tests.md) | One run. |
| K138 | Mixed workers left 1.03% unresolved | not reproduced | [eased-tests](eased-tests.md) | One run. |
| K139 | 803 checkouts outlasted a dead machine | not reached | [eased-tests](eased-tests.md) | |
| K140 | Refusals at 80% of the highest rate | not reached | [eased-tests](eased-tests.md) | |
| K141 | `bad-link-six` and `overload-six` failed | not reached | [eased-tests](eased-tests.md) | |
| K142 | Four tests of load refuse work with workers | no bug | [eased-tests](eased-tests.md) | Their workers' windows were full. A fifth test failed by [a new bug](bugs/workers-lose-goodput-at-a-slow-flush.md), which is mended. |
| K143 | Misses in the published kill | not reached | [eased-tests](eased-tests.md) | |
| K144 | Failures on real machines | not reached | [eased-tests](eased-tests.md) | |
| K145 | A starved or lossy machine gets others refused | not reached | [eased-tests](eased-tests.md) | |
| K146 | Refusals with LZ4, and flapping routes | not reached | [eased-tests](eased-tests.md) | |
| K147 | Scenarios, models and mutations are outside CI | not reached | [eased-tests](eased-tests.md) | |
| K148 | `by_chance` excuses everything | fixed | [by-chance-excuses-everything](bugs/by-chance-excuses-everything.md) | |
| K149 | The expected failure for a bare id was removed | fixed in part | [eased-tests](eased-tests.md) | |
| K150 | Tests of a call after a kill were narrowed | no bug | [eased-tests](eased-tests.md) | The old tests were wrong. |
| K151 | Storms only counted revoked tokens | fixed in part | [eased-tests](eased-tests.md) | |
| K152 | The run on nine machines was eased | not reached | [eased-tests](eased-tests.md) | |
| K153 | Two searches of five were narrowed | not reached | [eased-tests](eased-tests.md) | |
| K154 | The storms spare a second founder's log | not reached | [eased-tests](eased-tests.md) | See K73. |
| K155 | The sweeps spoil fewer disks | no bug | [eased-tests](eased-tests.md) | The old tests were wrong. |
| K156 | The sweep of lasting faults excuses more | fixed in part | [eased-tests](eased-tests.md) | |
| K157 | The carts were eased in workers | fixed | [eased-tests](eased-tests.md) | |
| K158 | Stuck disks were tested without io_uring | fixed in part | [eased-tests](eased-tests.md) | |
| K159 | Tests ask for a coordinator of three | not reached | [eased-tests](eased-tests.md) | |
| K160 | The rule for `write_budget` was narrowed | not reached | [eased-tests](eased-tests.md) | |
| K161 | The generator obeys `Retry-After` | fixed | [eased-tests](eased-tests.md) | |
| K162 | Tests of restores expect a call | no bug | [eased-tests](eased-tests.md) | The old tests were wrong. |
| K163 | The checkers trust the runtime's reader, and excuse killed runs | fixed in part | [eased-tests](eased-tests.md) | |
| K164 | Tests of shortages bound less, and cut the power | fixed in part | [eased-tests](eased-tests.md) | |
| K165 | Sweeps got more seeds | no bug | [eased-tests](eased-tests.md) | They are no less strict. |
| K166 | Three expected failures could not show their bugs | fixed | [eased-tests](eased-tests.md) | |
| K167 | Four small easings | fixed in part | [eased-tests](eased-tests.md) | |
| K168 | The storms were not kept | fixed in part | [eased-tests](eased-tests.md) | |
| K169 | A second restart must wait | no bug | [second-restart-waits](bugs/second-restart-waits.md) | See K67 to K69. |
| K170 | A suspended replica cannot stand in | no bug | [suspending-a-voter](suspending-a-voter.md) | See K66. |
| K171 | Two emptied disks must wait | no bug | [two-empty-disks-wait](bugs/two-empty-disks-wait.md) | See K71. |
| K172 | A coordinator of three must wait | no bug | [two-silent-machines](bugs/two-silent-machines.md) | See K72. |
| K173 | Crashes must close some calls | no bug | [crashes-leave-many-unresolved](bugs/crashes-leave-many-unresolved.md) | See K105. |
| K174 | A stop cannot keep to 4 s | no bug | [stop-outlasts-its-limit](bugs/stop-outlasts-its-limit.md) | See K125. |
| K175 | Two old disks cannot be told from a true past | no bug | [log-tail-lost](bugs/log-tail-lost.md) | See K1 and K2. |
| K176 | Nothing can stop a second `init` | no bug | [histories-that-look-alike](bugs/histories-that-look-alike.md) | See K3. |
| K177 | An unheard hang-up cannot be known | no bug | [unheard-hang-up](bugs/unheard-hang-up.md) | See K24. |
| K178 | A bare id cannot tell two orders apart | no bug | [lists-that-say-too-little](bugs/lists-that-say-too-little.md) | See K18. |
| K179 | A death with no trace cannot be blamed | no bug | [poisonous-run](bugs/poisonous-run.md) | See K52. |
| K180 | Floods, paused callers and liars cannot be stopped | no bug | [flood-keeps-clients-waiting](bugs/flood-keeps-clients-waiting.md) | See K29, K42 and K43. |
| K181 | A slow external system looks dead | no bug | [slow-outside-refused](bugs/slow-outside-refused.md) | See K110. |
| K182 | A process that is put back has no sign of it | no bug | [copied-machine-votes](bugs/copied-machine-votes.md) | See K8 and K32. |
