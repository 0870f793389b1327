groups:
  # One or two rules for each promise in docs/api.md. None of them should ever fire.
  - name: baton-promises
    rules:
      - alert: BatonPageFailedItsCheck
        expr: increase(baton_seal_failures_total[15m]) > 0
        labels: {severity: critical, promise: P1}
        annotations:
          summary: A page on {{ $labels.instance }} held bytes that were not its request's.
          description: The request was tried again elsewhere. The fence or the memory is broken, so drain the node.

      - alert: BatonCancelLate
        expr: >
          increase(baton_cancel_time_seconds_count[5m])
          > ignoring (le) increase(baton_cancel_time_seconds_bucket{le="0.2"}[5m])
        labels: {severity: warning, promise: P2}
        annotations:
          summary: A cancel or a deadline took over 200 ms on {{ $labels.instance }}.
          description: A gateway waits for no worker, so it was stalled or short of processor time.

      - alert: BatonQuarantineStuck
        expr: baton_quarantine_oldest_seconds > 60
        labels: {severity: critical, promise: P3}
        annotations:
          summary: Pages on {{ $labels.instance }} have waited over a minute for proof.
          description: Its NIC has not finished a copy. Killing the NIC process is safe, and frees them.

      - alert: BatonTokensOutOfOrder
        expr: increase(baton_token_runs_out_of_order_total[15m]) > 0
        labels: {severity: critical, promise: P4}
        annotations:
          summary: A decode node sent {{ $labels.instance }} tokens that were not next in their answer.
          description: The gateway dropped them and moved the stream. It is a bug, and the log names the node.

      - alert: BatonFirstTokenSlow
        expr: >
          sum by (model_name) (rate(vllm:time_to_first_token_seconds_bucket{job="baton",le=~"5|5.0"}[5m]))
          / sum by (model_name) (rate(vllm:time_to_first_token_seconds_count{job="baton"}[5m])) < 0.99
        for: 1m
        labels: {severity: critical, promise: P5}
        annotations:
          summary: Over 1% of admitted requests for {{ $labels.model_name }} wait more than 5 s for their first token.
          description: Load alone should not do this. Look for transfers that fail, and for lost workers.

      - alert: BatonBusySlow
        expr: >
          sum(rate(baton_time_to_busy_seconds_bucket{le=~"2|2.0"}[5m]))
          / sum(rate(baton_time_to_busy_seconds_count[5m])) < 0.99
        for: 1m
        labels: {severity: critical, promise: P5}
        annotations:
          summary: Over 1% of refusals take more than 2 s.
          description: The gateways themselves are overloaded. Add more.

  - name: baton-health
    rules:
      - alert: BatonNodeDown
        expr: up{job="baton"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: BatonNodeUnready
        expr: baton_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but cannot be used. Its /health says why."

      - alert: BatonTransfersStalled
        expr: baton_transfers_stalled > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Pages are not reaching the decode workers of {{ $labels.instance }}.
          description: More workers will not help. Look at the network between them, and at their NICs.

      - alert: BatonWorkerUnhealthy
        expr: max by (reason) (avg_over_time(baton_workers_unhealthy[2m])) > 0.25
        labels: {severity: warning}
        annotations:
          summary: Gateways are avoiding a worker that is {{ $labels.reason }}.
          description: Its traffic has gone to the others. `baton status` says which it is.

      - alert: BatonIdsRefused
        expr: baton_ids_refusing > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} serves only requests that bring no ID."
          description: It cannot reach the ID table, or the table is new. `baton status` says which, and what to do.

      - alert: BatonLeaseRunningOut
        expr: baton_lease_left_seconds < 0.7 * max_over_time(baton_lease_left_seconds[1h])
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot renew its lease in the ID table."
          description: It will end its streams and exit before the lease runs out. Restore its path to a majority of the replicas.

      - alert: BatonTableHasNoLeader
        expr: sum(baton_table_is_leader) < count(count_values("shard", baton_table_shard))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A shard of the ID table has no leader, so its streams wait, its IDs are refused and its cancels get 503.
          description: "`baton status` says whether it needs its replicas, `baton ids init` or `baton ids trust`."

      - alert: BatonTableLacksReplica
        expr: max(baton_table_replicas_missing * baton_table_is_leader) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The ID table is short of a replica.
          description: Bring it back, and restart no other meanwhile. `baton status` says which it is.

      - alert: BatonTableUnconfirmed
        expr: max(baton_table_confirms_no_cancel_seconds) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The ID table is new, so cancels get 503 until a whole lease has passed.
          description: If `baton status` shows a lease for every gateway that runs, `baton ids confirm` ends that now.

      - alert: BatonTableShortOfRoom
        expr: max(baton_table_memory_used_bytes / baton_table_memory_bytes) > 0.95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The ID table is nearly full, so answers are kept for less than --keep-answers.
          description: Raise --memory on every replica, with disks four times as large.

      - alert: BatonTableDiskLow
        expr: baton_table_disk_free_bytes < 2 * baton_table_memory_used_bytes + 256 * 1024 * 1024
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has little room for its next snapshot."
          description: New requests get `busy` once most of the disks are short. Give each four times --memory.

      - alert: BatonTableDiskSlow
        expr: baton_table_sync_seconds > 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A sync takes over 50 ms at {{ $labels.instance }}."
          description: Every token waits for a majority of the disks. Replace this one before another slows down.

      - alert: BatonCancelsUnconfirmed
        expr: increase(baton_cancels_unconfirmed_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers cancels with 503, because the ID table or a gateway that has those requests is silent."

      - alert: BatonModelDown
        expr: min by (model_name) (baton_model_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A gateway lacks a prefill or a decode worker of {{ or $labels.model_name "its model" }}.
          description: Its /health passes for as long as any other model can be served. `baton status` says what is missing.

      # A request that is refused before its body is read has no model, and counts only in the total.
      - alert: BatonShedding
        expr: >
          sum by (model_name) (rate(baton_model_requests_total{outcome="busy"}[5m]))
          / sum by (model_name) (rate(baton_model_requests_total[5m])) > 0.01
          or on () sum(rate(baton_requests_total{outcome="busy"}[5m])) / sum(rate(baton_requests_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of requests for {{ or $labels.model_name "any model" }} are refused as busy. More workers are needed.

      - alert: BatonUnavailable
        expr: >
          sum by (model_name) (rate(baton_model_requests_total{outcome="unavailable"}[5m]))
          / sum by (model_name) (rate(baton_model_requests_total[5m])) > 0.01
          or on () sum(rate(baton_requests_total{outcome="unavailable"}[5m])) / sum(rate(baton_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests for {{ or $labels.model_name "any model" }} fail as unavailable.

      - alert: BatonNodeInTrouble
        expr: baton_troubles > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has rejected a file of keys, secrets or certificates, or cannot use etcd or a replica of the ID table."
          description: It goes on with what it had, so a revoked key may still be valid. `baton status` has the cause.

      - alert: BatonUsageLogStalled
        expr: baton_usage_log_stalled == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its usage log, whose lines wait in memory."
          description: Mend its disk, and do not restart it, or they are lost. `baton status` has the error.

      - alert: BatonUsageLogFull
        expr: baton_usage_log_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new requests, because its usage log's disk is slow or full."
          description: Mend its disk, and do not restart it, or the waiting lines are lost. `baton status` has the error.
