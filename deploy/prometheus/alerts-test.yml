# promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml, scaling.yml]
tests:
  # Ten minutes at the very limits, and then ten in which every promise is broken.
  - interval: 1m
    input_series:
      - {series: baton_seal_failures_total, values: 0x10 1x10}
      - {series: baton_cancel_time_seconds_count, values: 0+9x21}
      - {series: 'baton_cancel_time_seconds_bucket{le="0.2"}', values: 0+9x10 98+8x10}
      - {series: baton_quarantine_oldest_seconds, values: 60x10 61x10}
      - {series: baton_token_runs_out_of_order_total, values: 0x10 1x10}
      - {series: 'vllm:time_to_first_token_seconds_count{job="baton"}', values: 0+1000x21}
      - {series: 'vllm:time_to_first_token_seconds_bucket{job="baton",le="5"}', values: 0+991x10 10890+980x10}
      - {series: baton_time_to_busy_seconds_count, values: 0+1000x21}
      - {series: 'baton_time_to_busy_seconds_bucket{le="2"}', values: 0+991x10 10890+980x10}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 20m
        expr: count by (promise) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{promise="P1"}', value: 1}
          - {labels: '{promise="P2"}', value: 1}
          - {labels: '{promise="P3"}', value: 1}
          - {labels: '{promise="P4"}', value: 1}
          - {labels: '{promise="P5"}', value: 2}

  # A replica restarts, with an election. Later a gateway is cut off, and then a replica is lost.
  - interval: 30s
    input_series:
      - {series: 'baton_ids_refusing{instance="a"}', values: 0 1 0x10}
      - {series: 'baton_ids_refusing{instance="b"}', values: 0 1 0x2 1x8}
      - {series: 'baton_lease_left_seconds{instance="a"}', values: 540x12}
      - {series: 'baton_lease_left_seconds{instance="b"}', values: 540x4 510-30x8}
      - {series: 'baton_table_shard{instance="ids-0"}', values: 0x12}
      - {series: 'baton_table_is_leader{instance="ids-0"}', values: 1 0x11}
      - {series: 'baton_table_is_leader{instance="ids-1"}', values: 0 0 1x10}
      - {series: 'baton_table_replicas_missing{instance="ids-1"}', values: 0 1 1 0x2 1x6}
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 6m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BatonIdsRefused", instance="b"}', value: 1}
          - {labels: '{alertname="BatonLeaseRunningOut", instance="b"}', value: 1}
          - {labels: '{alertname="BatonTableLacksReplica"}', value: 1}

  # One of two shards loses its leader, and has a disk that is slow and nearly full.
  - interval: 1m
    input_series:
      - {series: 'baton_table_shard{instance="ids-0"}', values: 0x8}
      - {series: 'baton_table_shard{instance="ids-5"}', values: 1x8}
      - {series: 'baton_table_is_leader{instance="ids-0"}', values: 1x8}
      - {series: 'baton_table_is_leader{instance="ids-5"}', values: 1 1 0x6}
      - {series: 'baton_table_sync_seconds{instance="ids-5"}', values: 0.001 0.001 0.3x6}
      - {series: 'baton_table_memory_bytes{instance="ids-5"}', values: 4e9x8}
      - {series: 'baton_table_memory_used_bytes{instance="ids-5"}', values: 1e9 1e9 3.9e9x6}
      - {series: 'baton_table_disk_free_bytes{instance="ids-5"}', values: 5e9x8}
    promql_expr_test:
      - {eval_time: 1m, expr: ALERTS, exp_samples: []}
      - eval_time: 8m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BatonTableHasNoLeader"}', value: 1}
          - {labels: '{alertname="BatonTableShortOfRoom"}', value: 1}
          - {labels: '{alertname="BatonTableDiskLow"}', value: 1}
          - {labels: '{alertname="BatonTableDiskSlow"}', value: 1}

  # Three disks are lost, and an operator founds a new table.
  - interval: 30s
    input_series:
      - {series: 'baton_table_shard{instance="ids-0"}', values: 0x8}
      - {series: 'baton_table_is_leader{instance="ids-0"}', values: 1 0x3 1x4}
      - {series: 'baton_table_confirms_no_cancel_seconds{instance="ids-0"}', values: 0x4 600-30x4}
    promql_expr_test:
      - eval_time: 2m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BatonTableHasNoLeader"}', value: 1}]
      - eval_time: 4m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="BatonTableUnconfirmed"}', value: 1}]

  # A model with a thousandth of the traffic loses its workers.
  - interval: 1m
    input_series:
      - {series: 'baton_model_ready{model_name="large"}', values: 1x10}
      - {series: 'baton_model_ready{model_name="small"}', values: 0x10}
      - {series: 'baton_model_requests_total{model_name="large",outcome="ok"}', values: 0+1000x10}
      - {series: 'baton_model_requests_total{model_name="small",outcome="unavailable"}', values: 0+1x10}
    promql_expr_test:
      - eval_time: 9m
        expr: count by (alertname, model_name) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BatonModelDown", model_name="small"}', value: 1}
          - {labels: '{alertname="BatonUnavailable", model_name="small"}', value: 1}

  # A node rejects a file.
  - interval: 1m
    input_series:
      - {series: baton_troubles, values: 0 1x3}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BatonNodeInTrouble"}', value: 1}

  # A gateway's disk fills up, and later the buffer of its usage log does.
  - interval: 1m
    input_series:
      - {series: baton_usage_log_stalled, values: 0 1x5}
      - {series: baton_usage_log_full, values: 0x3 1x2}
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BatonUsageLogStalled"}', value: 1}
      - eval_time: 5m
        expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        exp_samples:
          - {labels: '{alertname="BatonUsageLogFull"}', value: 1}

  # Two gateways say that one model needs more workers, and that another could spare some.
  - interval: 1m
    input_series:
      - {series: 'baton_workers_listed{instance="a",model_name="large"}', values: 10x2}
      - {series: 'baton_workers_listed{instance="b",model_name="large"}', values: 10x2}
      - {series: 'baton_workers_listed{instance="a",model_name="small"}', values: 6x2}
      - {series: 'baton_workers_wanted{instance="a",model_name="large"}', values: 3x2}
      - {series: 'baton_workers_wanted{instance="b",model_name="large"}', values: 5x2}
      - {series: 'baton_workers_wanted{instance="a",model_name="small"}', values: -4x2}
      - {series: 'baton_stage_workers_needed{instance="a",model_name="large",stage="decode"}', values: 9x2}
      - {series: 'baton_stage_workers_needed{instance="b",model_name="large",stage="decode"}', values: 11x2}
    promql_expr_test:
      - eval_time: 2m
        expr: baton_replicas_needed
        exp_samples:
          - {labels: 'baton_replicas_needed{model_name="large",stage="decode"}', value: 10}
      - eval_time: 2m
        expr: baton_workers_needed
        exp_samples:
          - {labels: 'baton_workers_needed{model_name="large"}', value: 14}
          - {labels: 'baton_workers_needed{model_name="small"}', value: 2}
