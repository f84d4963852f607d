# Alert rules for the metrics of `/metrics`. Add this file to Prometheus's `rule_files`.
#
# Each ingress answers for the whole cluster. So every rule first takes the `max` over the ingresses that are scraped, and
# keeps `job`, which should name the cluster.
groups:
  - name: tidewater-workflows
    rules:
      - alert: TidewaterCallsFailing
        expr: sum by (job, effect) (max by (job, shard, effect) (tidewater_failing_calls)) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} calls of {{ $labels.effect }} get no clear answer. `status` has the cause."
      - alert: TidewaterExternalSystemDown
        expr: >
          sum by (job, effect) (max by (job, shard, effect) (rate(tidewater_unclear_attempts_total[2m])))
          > sum by (job, effect) (max by (job, shard, effect) (rate(tidewater_answered_attempts_total[2m])))
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "Most attempts of {{ $labels.effect }} get no clear answer. `status` has the cause."
      - alert: TidewaterRunsStuck
        expr: sum by (job, workflow) (max by (job, shard, workflow) (tidewater_runs{state="stuck"})) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} runs of {{ $labels.workflow }} are stuck. See `workflows list --state stuck`."
      - alert: TidewaterRunsPaused
        expr: sum by (job, workflow) (max by (job, shard, workflow) (tidewater_runs{state="paused"})) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} runs of {{ $labels.workflow }} are paused. See `workflows list --state paused`."
      - alert: TidewaterRunsFailing
        expr: >
          sum by (job, workflow) (max by (job, shard, workflow) (rate(tidewater_ended_runs_total{state="failed"}[5m])))
          > 0.1 * sum by (job, workflow) (max by (job, shard, workflow, state) (rate(tidewater_ended_runs_total[5m])))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over a tenth of the runs of {{ $labels.workflow }} fail. See `workflows list --state failed`."
      - alert: TidewaterServiceWithoutWorkers
        expr: min by (job, service) (max by (job, endpoint, service) (tidewater_workers)) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "A node that holds {{ $labels.service }} has no worker for it. See `workers`."

  - name: tidewater-cluster
    rules:
      - alert: TidewaterNotScraped
        # A cluster counts for as long as Prometheus has its job, and has heard from it within a week.
        expr: >
          absent(tidewater_node_up)
          or (max by (job) (up) and max by (job) (max_over_time(tidewater_node_up[1w])) unless max by (job) (tidewater_node_up))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No ingress answers for `/metrics`, so no other rule can fire."
      - alert: TidewaterShardWithoutLeader
        expr: max by (job, shard) (tidewater_shard_has_leader) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.shard }} has no leader. `status` says what it waits for."
      - alert: TidewaterShardCommitsNothing
        expr: max by (job, shard) (tidewater_shard_stalled_seconds) > 10
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.shard }} has committed nothing for {{ $value }} s."
      - alert: TidewaterNodeDown
        expr: max by (job, node) (tidewater_node_up) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} does not answer."
      - alert: TidewaterNodeUnwell
        expr: max by (job, node, ailment) (tidewater_node_unwell) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The peers of {{ $labels.node }} find it unwell: {{ $labels.ailment }}."
      - alert: TidewaterDiskFilling
        expr: >
          min by (job, node) (
            tidewater_disk_free_bytes < tidewater_disk_size_bytes / 4
            or tidewater_disk_free_bytes < 2 * tidewater_disk_reserve_bytes
          )
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has only {{ $value | humanize1024 }}B free."
      - alert: TidewaterShardsNotCaughtUp
        expr: count by (job) (max by (job, shard) (tidewater_shard_caught_up) == 0)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards have a replica that is down or behind."
      - alert: TidewaterRequestsRefused
        expr: sum by (job, reason) (max by (job, node, reason) (rate(tidewater_refused_requests_total[2m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Clients are told to try again, as `{{ $labels.reason }}`."
