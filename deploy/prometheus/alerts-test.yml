# promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]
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

  # One gateway restarts, and later another is lost. Only that one is named, and only once.
  - interval: 30s
    input_series:
      - {series: 'baton_gateway_awaited{instance="a",gateway="b"}', values: 0 1 0x10}
      - {series: 'baton_gateway_awaited{instance="a",gateway="c"}', values: 0x4 1x6}
      - {series: 'baton_gateway_awaited{instance="b",gateway="c"}', values: 0x4 1x6}
      - {series: 'baton_gateway_joining{instance="b"}', values: 0 1 0x2 1x6}
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 5m
        expr: count by (alertname, gateway, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BatonGatewayAwaited", gateway="c"}', value: 1}
          - {labels: '{alertname="BatonGatewayJoining", instance="b"}', value: 1}
