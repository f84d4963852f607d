//! The library's commands, run as real processes. This program is both the tests and the application that they start.

mod backup;
mod catalog;
mod clients;
mod disks;
mod encryption;
mod files;
mod founding;
mod guestbook;
mod harness;
mod large_backups;
mod lifecycle;
mod membership;
mod mistakes;
mod new_services;
mod poison;
mod reshaping;
mod retries;
mod sharing;
mod shop;
mod strangers;
mod tally;
mod watching;
mod workers;
mod zones;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

macro_rules! trials {
    ($($module:ident::$test:ident,)*) => {
        vec![$(Trial::test(concat!(stringify!($module), "::", stringify!($test)), || {
            $module::$test();
            Ok(())
        })),*]
    };
}

fn main() -> ExitCode {
    if std::env::var_os(guestbook::SERVICE).is_some() {
        return guestbook::main();
    } else if std::env::var_os(harness::AS_SHOP).is_some() {
        return shop::main();
    }
    let trials = trials![
        backup::a_damaged_backup_an_unknown_workflow_and_a_used_folder_are_refused,
        backup::a_list_that_could_let_a_call_be_repeated_is_refused_and_a_sound_one_is_counted,
        backup::a_forged_backup_is_refused_before_anything_is_touched,
        backup::a_restore_changes_nothing_elsewhere_and_nothing_at_all_when_it_refuses,
        backup::a_backup_during_failovers_is_whole_or_leaves_nothing,
        backup::three_machines_are_restored_under_a_new_id_and_resolve_the_ids_in_doubt,
        backup::up_refuses_a_folder_whose_restore_was_cut_short_and_the_restore_can_be_run_again,
        backup::a_restored_cluster_without_its_data_founds_no_shard_and_says_what_to_do,
        backup::a_retention_outlasts_a_start_without_its_flag_and_a_restore,
        backup::a_grown_cluster_of_five_machines_is_restored_onto_three_which_can_grow_again,
        large_backups::a_backup_outlasts_a_planned_restart_and_a_crash_of_a_leader,
        large_backups::a_backup_that_was_killed_is_no_backup_until_the_same_command_has_finished_it,
        large_backups::a_backup_with_a_base_writes_only_new_rows_and_needs_neither_the_base_nor_its_damaged_files,
        large_backups::a_backup_whose_base_is_from_another_leader_restores_exactly_without_that_base,
        catalog::a_worker_joins_an_empty_server_whose_routes_then_follow_its_manifest,
        catalog::a_new_builds_manifest_is_in_force_until_its_workers_leave_and_one_that_changes_a_kind_is_refused,
        catalog::several_workers_add_their_services_at_once_under_load_and_during_a_growth,
        catalog::a_service_begins_while_a_machine_is_down_which_then_does_not_deny_that_its_runs_exist,
        catalog::without_a_coordinator_a_known_manifest_connects_and_a_new_one_waits,
        catalog::a_workers_service_is_split_by_a_cluster_file_and_outlasts_an_emptied_machine_and_a_restore,
        catalog::a_linked_service_moves_to_a_worker_with_its_rows_and_its_unfinished_run_waits_for_the_way_back,
        disks::nodes_that_start_while_the_folder_of_all_their_data_is_away_found_no_cluster,
        disks::nodes_that_start_while_each_ones_own_folder_is_away_found_no_cluster,
        disks::nor_do_they_if_they_cannot_tell_whether_they_have_had_data,
        disks::nor_if_the_plan_is_all_that_is_left,
        disks::nor_if_it_is_all_that_is_left_on_each_of_several_machines,
        disks::an_emptied_cluster_on_one_host_is_begun_again_by_neither_up_nor_init,
        disks::a_node_whose_disk_failed_at_first_is_known_to_have_had_data_all_the_same,
        disks::one_machine_that_has_lost_the_folder_of_all_its_data_heals_unaided,
        disks::rot_in_a_table_that_nobody_reads_is_mended_at_the_start_and_so_meets_no_later_fault,
        encryption::a_local_cluster_uses_tls_from_when_it_is_asked_until_it_is_told_not_to,
        encryption::machines_get_their_own_key_alone_and_no_secret_is_ever_logged,
        encryption::off_loopback_up_demands_certificates_for_the_machines_address,
        encryption::up_and_status_tell_of_certificates_that_have_expired_or_soon_will,
        encryption::a_rolling_restart_brings_in_new_certificates_and_stops_at_a_machine_that_cannot_use_its_own,
        founding::an_init_that_is_still_waiting_founds_no_second_cluster,
        founding::init_waits_for_its_own_up_and_for_the_last_machine,
        founding::init_may_be_run_on_every_machine_at_once_and_again_later,
        founding::init_begins_no_cluster_from_an_old_file_unless_it_is_told_to,
        founding::machines_without_their_whole_folders_found_no_cluster_and_go_on_when_those_are_back,
        founding::a_stray_init_founds_nothing_while_one_machine_has_its_folder,
        founding::a_file_that_is_edited_before_init_gives_the_cluster_and_one_edited_afterwards_is_refused,
        founding::a_build_that_lists_its_services_otherwise_opens_the_cluster_and_joins_it_with_nothing,
        founding::machines_that_have_kept_only_their_data_find_their_layout_in_it,
        founding::a_first_up_on_one_host_that_is_killed_before_the_cluster_begins_is_finished_by_the_next,
        lifecycle::a_folder_that_is_put_back_after_its_node_ran_on_another_has_no_vote,
        lifecycle::a_cluster_resumes_with_its_state_addresses_and_token,
        files::calls_go_on_while_an_outsides_idle_connections_keep_its_node_near_the_limit,
        files::a_thread_of_the_applications_own_that_takes_every_file_leaves_the_disk_its_share,
        files::an_outside_that_leaks_files_leaves_the_disk_its_share,
        lifecycle::each_machine_has_its_own_address_and_secrets_stay_private,
        lifecycle::a_service_with_nodes_of_its_own_keeps_off_the_shared_ones,
        lifecycle::a_node_is_restarted_although_the_logs_and_pid_files_have_been_cleared_away,
        lifecycle::stopping_ends_every_node_even_a_paused_one,
        lifecycle::a_stop_with_no_call_under_way_waits_four_seconds_and_twelve_flushes_at_most,
        lifecycle::ctrl_c_reaches_a_node_as_an_order_to_hand_over,
        lifecycle::a_killed_node_is_restarted_and_its_pid_rewritten,
        lifecycle::with_no_restart_a_node_stays_dead_until_its_command_is_run,
        lifecycle::nodes_outlive_a_killed_up_and_the_next_up_replaces_them,
        lifecycle::a_node_whose_disk_fails_steps_down_and_comes_back_in_the_same_process,
        lifecycle::an_outside_call_that_panics_is_resolved_like_any_unclear_one,
        lifecycle::a_route_that_panics_fails_only_its_own_request_and_says_why,
        lifecycle::a_damaged_table_is_rebuilt_while_its_node_goes_on_with_the_other_shards,
        lifecycle::three_machines_form_a_cluster_from_one_file,
        membership::a_new_machine_whose_file_has_the_same_totals_in_fewer_growths_takes_the_clusters_layout,
        membership::a_file_that_is_ahead_of_the_cluster_does_not_grow_it,
        membership::founders_that_are_installed_afresh_with_their_old_file_join_the_cluster_that_has_left_them,
        membership::a_machine_that_was_away_while_all_its_peers_were_replaced_rejoins,
        membership::a_machines_old_host_is_refused_for_good_once_it_has_had_a_new_one,
        membership::a_flipped_bit_in_one_machines_list_of_hosts_ousts_no_other,
        membership::a_list_of_hosts_that_is_lost_while_its_node_runs_is_saved_again,
        membership::a_machine_whose_file_is_ahead_of_a_cluster_that_needs_it_gets_in,
        membership::a_plan_from_before_a_growth_is_brought_up_to_the_data,
        membership::founders_that_have_lost_only_their_folders_begin_no_second_cluster_while_the_first_is_off,
        membership::a_second_cluster_that_was_begun_while_the_first_was_off_does_it_no_harm,
        membership::grow_refuses_a_stale_file_and_works_from_the_new_machine,
        membership::grow_gives_no_new_shard_to_a_machine_that_has_died_and_been_replaced,
        membership::a_new_shard_whose_founder_has_only_just_died_is_started_as_the_command_advises,
        mistakes::bad_flags_leave_no_folder_behind,
        mistakes::a_command_whose_output_cannot_be_written_does_not_succeed,
        mistakes::a_limit_on_open_files_that_is_too_low_for_the_shards_stops_the_start,
        mistakes::a_second_up_or_a_second_copy_of_a_node_is_refused,
        mistakes::resuming_in_another_shape_or_on_a_taken_port_is_refused,
        mistakes::a_plan_that_names_a_path_is_refused_and_open_folders_are_closed,
        mistakes::a_folder_that_has_lost_its_plan_is_refused_and_left_as_it_is,
        mistakes::a_data_folder_from_another_cluster_stops_the_start,
        mistakes::a_data_folder_in_an_earlier_format_stops_the_start_and_is_left_alone,
        mistakes::a_cluster_file_is_never_overwritten_and_its_secret_must_be_private,
        mistakes::operator_routes_need_the_token_and_answer_mistakes_as_problems,
        mistakes::a_stalled_shard_is_overridden_only_with_consent,
        mistakes::one_override_restarts_every_stalled_shard_or_says_why_it_cannot,
        new_services::a_service_joins_under_load_and_until_then_its_build_is_not_rolled_out,
        new_services::a_rollout_of_a_service_that_was_not_added_stops_at_the_first_machine_and_grow_lets_it_go_on,
        new_services::on_one_host_grow_adds_a_service_by_name_and_the_earlier_build_still_starts,
        new_services::on_one_host_up_adds_a_new_service_to_a_stopped_cluster,
        new_services::a_folder_whose_services_are_neither_more_nor_fewer_than_the_builds_is_refused_and_left_as_it_is,
        new_services::a_backup_from_before_a_service_was_added_is_restored_and_repeats_none_of_its_calls,
        poison::slow_code_ends_on_a_node_with_one_thread,
        poison::a_leader_that_is_paused_or_killed_in_slow_code_is_replaced_and_the_code_is_not_blamed,
        poison::a_step_that_takes_its_node_down_fails_by_name_and_the_rest_goes_on,
        poison::a_verdict_outlasts_the_restart_that_it_costs_though_no_peer_has_heard_it,
        poison::a_step_that_panics_during_a_panic_costs_no_restart,
        poison::an_overflow_inside_the_allocator_takes_one_node_at_most,
        poison::a_step_that_calls_exit_ends_one_node_at_most,
        poison::a_step_that_ends_its_process_without_a_trace_ends_one_node_at_most,
        poison::a_step_that_has_its_process_killed_for_its_memory_pauses_by_name_and_goes_on_by_itself,
        poison::a_step_that_ends_its_process_by_a_bare_system_call_ends_one_node_at_most,
        poison::a_step_that_was_taking_much_memory_at_one_kill_is_tried_again,
        poison::a_step_whose_own_thread_crashes_fails_by_name,
        poison::an_outside_whose_own_task_crashes_pauses_its_run_alone,
        poison::a_slow_outside_call_is_not_blamed_for_crashes_on_a_thread_that_is_not_for_calls,
        poison::an_outside_whose_own_thread_crashes_pauses_its_run_alone,
        poison::an_outside_whose_named_thread_crashes_ends_two_nodes_at_most,
        poison::a_step_that_takes_much_memory_is_not_blamed_for_links_that_are_lost,
        poison::a_request_whose_answer_crashes_as_it_is_streamed_is_refused_and_ends_no_node,
        poison::a_step_that_writes_to_no_memory_fails_by_name,
        poison::a_step_with_another_kind_of_fault_fails_by_name,
        poison::a_panic_that_quotes_a_client_puts_no_control_character_in_the_log,
        poison::an_effect_whose_input_overflows_the_stack_as_it_is_checked_fails_by_name,
        poison::a_retry_whose_input_overflows_the_stack_as_it_is_compared_is_refused,
        poison::a_request_that_overflows_its_routes_stack_is_refused_and_ends_no_node,
        poison::a_route_that_never_returns_keeps_no_ingress_for_good,
        poison::a_task_that_a_route_has_left_and_that_never_returns_is_noticed,
        poison::a_node_that_is_told_to_stop_during_slow_code_still_hands_over,
        poison::a_workflow_that_never_returns_is_paused_and_can_be_killed,
        poison::a_run_that_overflows_its_stack_stays_paused_through_restarts_until_it_is_resumed,
        poison::an_outside_that_overflows_its_stack_at_every_attempt_pauses_its_run_alone,
        poison::a_route_that_waits_for_a_log_that_hangs_is_not_blamed,
        poison::a_step_that_hangs_with_the_lock_of_the_log_is_blamed,
        poison::a_step_that_hangs_is_blamed_though_nobody_reads_stderr_if_the_log_is_elsewhere,
        poison::a_step_that_hangs_with_the_lock_of_the_applications_own_log_is_blamed_before_it_takes_a_second_node,
        poison::a_strangers_poisonous_request_shuts_out_no_client_that_has_a_token,
        poison::a_fault_that_the_applications_own_handler_deals_with_is_no_offence,
        poison::a_forked_child_that_aborts_does_not_become_a_node,
        poison::an_abort_that_another_thread_sends_to_the_whole_process_blames_no_step,
        poison::a_node_that_must_restart_and_has_lost_its_program_ends,
        zones::leaders_stay_in_their_zone_and_gather_in_one_other_while_it_is_lost,
        zones::five_replicas_restart_without_one_machine_and_serve_without_two,
        zones::two_zones_get_a_warning_and_flags_that_do_not_fit_are_refused,
        sharing::each_instance_has_a_row_and_fails_over_with_those_in_its_shard,
        sharing::shared_shards_split_under_load_and_are_restored_on_other_machines,
        sharing::a_service_can_have_shards_of_its_own_and_a_cluster_keeps_the_shards_that_it_began_with,
        reshaping::shards_split_under_load_and_the_first_flags_still_resume_the_cluster,
        reshaping::a_step_that_uses_another_keys_row_pauses_its_run_and_holds_up_no_split,
        reshaping::a_machine_is_added_and_another_drained_under_load,
        reshaping::three_more_machines_become_a_second_copyset_with_half_of_the_leaders,
        reshaping::a_rolling_restart_under_load_brings_every_node_onto_the_new_build,
        reshaping::a_restart_follows_a_link_that_has_been_turned_to_a_new_build,
        reshaping::a_restart_does_not_succeed_without_a_node_that_it_cannot_reach,
        reshaping::a_machine_that_slept_through_the_growth_catches_up_with_its_old_cluster_file,
        retries::a_check_by_a_linked_build_names_the_run_whose_input_it_cannot_read,
        retries::a_body_as_an_editor_saves_it_is_the_same_input,
        retries::a_body_keeps_every_digit_and_every_field_or_is_refused,
        retries::a_failure_that_may_have_left_work_behind_says_so,
        retries::an_ending_lists_its_unread_signals_over_http_and_on_the_command_line,
        retries::an_order_that_the_type_turns_into_something_else_is_not_taken_for_a_default,
        retries::an_unchanged_request_joins_though_its_default_is_the_time_or_the_next_build_cannot_read_it,
        strangers::floods_on_both_ports_move_no_leader_take_little_memory_and_keep_no_restarted_node_out,
        clients::gzip_is_taken_within_each_routes_limit_and_a_refused_body_is_told_why,
        clients::only_a_large_answer_to_a_client_that_accepts_gzip_is_compressed,
        clients::cors_lets_in_only_the_configured_origins,
        clients::a_start_that_takes_the_short_cut_is_answered_and_guarded_like_any_other,
        clients::a_client_that_half_closes_gets_its_result_or_is_told_why_its_order_was_dropped,
        watching::one_ingress_gives_the_metrics_of_every_node_but_only_to_the_operator,
        watching::an_ingress_without_a_quorum_is_alive_but_not_ready,
        watching::the_metrics_and_status_say_how_many_requests_were_refused_and_why,
        watching::logs_can_be_json,
        watching::a_clients_control_characters_do_not_reach_the_operators_terminal,
        watching::nor_do_characters_that_turn_text_round_or_cannot_be_seen,
        watching::a_run_can_be_asked_for_by_the_empty_id_that_a_child_may_have,
        watching::a_sampled_caller_gets_a_span_for_each_step_and_an_unsampled_one_gets_none,
        watching::the_exporter_obeys_the_otel_variables,
        watching::the_stages_show_a_slow_disk_in_both_legs,
        watching::the_graph_of_a_recovery_leads_from_the_lost_work_to_the_shard_that_used_it,
        workers::every_step_counts_once_while_workers_are_killed_paused_and_replaced_and_a_node_is_killed,
        workers::a_step_that_ends_its_worker_pauses_its_own_run_by_name_and_the_rest_goes_on,
        workers::a_worker_that_its_code_has_blocked_is_given_up_and_then_ends_itself,
        workers::with_tls_a_worker_needs_the_authority_and_one_without_is_told_so,
        workers::wrong_tokens_and_frames_are_refused_with_their_reason_and_harm_no_node,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
