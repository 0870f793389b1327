# How many workers each model needs: in all, and of each stage. The chart's autoscalers follow the second.
groups:
  - name: baton-scaling
    rules:
      - record: baton_workers_needed
        expr: avg by (model_name) (baton_workers_listed + baton_workers_wanted)
      - record: baton_replicas_needed
        expr: avg by (model_name, stage) (baton_stage_workers_needed)
