# helm install baton deploy/helm --values deploy/helm/example.yaml
zones: true
models:
  - name: qwen3-8b
    path: qwen3-8b
    maxModelLen: 32768
    toolCallParser: hermes
    reasoningParser: qwen3
    prefill: {replicas: 3, maxReplicas: 16}
    decode: {replicas: 3, maxReplicas: 32}
  - name: openai/gpt-oss-120b
    path: gpt-oss-120b
    toolCallParser: openai
    reasoningParser: openai_gptoss
    gpus: 2
    memory: 384Gi
    prefill: {replicas: 1}
    decode: {replicas: 2}
