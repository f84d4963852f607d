# promtool test rules deploy/prometheus/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: a failover and a few unclear calls and failed runs raise no alert
    interval: 30s
    input_series:
      - { series: 'tidewater_node_up{node="m0"}', values: "1x10 0 1x40" }
      - { series: 'tidewater_shard_has_leader{shard="payment/0"}', values: "1x10 0 1x40" }
      - { series: 'tidewater_shard_caught_up{shard="payment/0"}', values: "1x10 0x4 1x36" }
      - { series: 'tidewater_failing_calls{shard="payment/0", effect="payment/charge"}', values: "0x10 3 0x40" }
      - { series: 'tidewater_unclear_attempts_total{shard="payment/0", effect="payment/charge"}', values: "0+1x10 0+1x40" }
      - { series: 'tidewater_answered_attempts_total{shard="payment/0", effect="payment/charge"}', values: "0+90x10 0+90x40" }
      - { series: 'tidewater_runs{shard="checkout/0", workflow="checkout/checkout", state="stuck"}', values: "0x10 2 0x40" }
      - { series: 'tidewater_runs{shard="checkout/0", workflow="checkout/checkout", state="sleeping"}', values: "900000x50" }
      - { series: 'tidewater_ended_runs_total{shard="checkout/0", workflow="checkout/checkout", state="failed"}', values: "0+1x50" }
      - { series: 'tidewater_ended_runs_total{shard="checkout/0", workflow="checkout/checkout", state="succeeded"}', values: "0+90x50" }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[24m])', eval_time: 24m, exp_samples: [] }

  - name: a dead gateway raises each of its alerts once, though two ingresses are scraped
    interval: 30s
    input_series:
      - { series: 'tidewater_failing_calls{instance="a", shard="payment/0", effect="payment/charge"}', values: "2x12" }
      - { series: 'tidewater_failing_calls{instance="b", shard="payment/0", effect="payment/charge"}', values: "2x12" }
      - { series: 'tidewater_failing_calls{instance="a", shard="payment/1", effect="payment/charge"}', values: "3x12" }
      - { series: 'tidewater_unclear_attempts_total{shard="payment/0", effect="payment/charge"}', values: "0+50x12" }
      - { series: 'tidewater_answered_attempts_total{shard="payment/0", effect="payment/charge"}', values: "700x12" }
      - { series: 'tidewater_runs{instance="a", shard="checkout/0", workflow="checkout/checkout", state="stuck"}', values: "5x12" }
      - { series: 'tidewater_runs{instance="b", shard="checkout/0", workflow="checkout/checkout", state="stuck"}', values: "5x12" }
    alert_rule_test:
      - alertname: TidewaterCallsFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, effect: payment/charge }
            exp_annotations: { summary: "5 calls of payment/charge get no clear answer. `status` has the cause." }
      - alertname: TidewaterExternalSystemDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, effect: payment/charge }
            exp_annotations: { summary: "Most attempts of payment/charge get no clear answer. `status` has the cause." }
      - alertname: TidewaterRunsStuck
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: critical, workflow: checkout/checkout }
            exp_annotations: { summary: "5 runs of checkout/checkout are stuck. See `workflows list --state stuck`." }

  - name: every other rule fires when its trouble lasts
    interval: 30s
    input_series:
      - { series: 'tidewater_runs{shard="s/0", workflow="s/w", state="paused"}', values: "1x40" }
      - { series: 'tidewater_ended_runs_total{shard="s/0", workflow="s/w", state="failed"}', values: "0+20x40" }
      - { series: 'tidewater_ended_runs_total{shard="s/0", workflow="s/w", state="succeeded"}', values: "0+80x40" }
      - { series: 'tidewater_workers{endpoint="m0/0", service="s"}', values: "0x40" }
      - { series: 'tidewater_shard_has_leader{shard="s/0"}', values: "0x40" }
      - { series: 'tidewater_shard_caught_up{shard="s/0"}', values: "0x40" }
      - { series: 'tidewater_shard_stalled_seconds{shard="s/1"}', values: "0+30x40" }
      - { series: 'tidewater_node_up{node="m0"}', values: "0x40" }
      - { series: 'tidewater_node_unwell{node="m1", ailment="slow_disk"}', values: "1x40" }
      - { series: 'tidewater_disk_free_bytes{node="m1"}', values: "24x40" }
      - { series: 'tidewater_disk_size_bytes{node="m1"}', values: "100x40" }
      - { series: 'tidewater_refused_requests_total{node="m1", reason="saturated"}', values: "0+300x40" }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - { labels: '{alertname="TidewaterRunsPaused"}', value: 1 }
          - { labels: '{alertname="TidewaterRunsFailing"}', value: 1 }
          - { labels: '{alertname="TidewaterServiceWithoutWorkers"}', value: 1 }
          - { labels: '{alertname="TidewaterShardWithoutLeader"}', value: 1 }
          - { labels: '{alertname="TidewaterShardsNotCaughtUp"}', value: 1 }
          - { labels: '{alertname="TidewaterShardCommitsNothing"}', value: 1 }
          - { labels: '{alertname="TidewaterNodeDown"}', value: 1 }
          - { labels: '{alertname="TidewaterNodeUnwell"}', value: 1 }
          - { labels: '{alertname="TidewaterDiskFilling"}', value: 1 }
          - { labels: '{alertname="TidewaterRequestsRefused"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="TidewaterNotScraped"}', value: 1 }
