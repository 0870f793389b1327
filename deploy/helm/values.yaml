# One release for each namespace. docs/kubernetes.md says how to install it.

# Each entry takes any key of `modelDefaults`. One with no `path` is the mock model, which needs no GPU.
# Add new ones at the end: a renderer's port follows its place in this list. See example.yaml.
models:
  - name: baton-fake

modelDefaults:
  # Its folder, under /models.
  path: ""
  # With 0, the model's own.
  maxModelLen: 0
  toolCallParser: ""
  reasoningParser: ""
  # Of each worker. It is also vLLM's --tensor-parallel-size.
  gpus: 1
  # Of each worker: 8 and 192Gi, or 1 and 1Gi for the mock. The connector's pool takes up to twice the GPUs' memory.
  cpu: ""
  memory: ""
  # For Baton's workers, and for every vLLM of theirs.
  workerArgs: []
  vllmArgs: []
  nodeSelector: {}
  # With `maxReplicas`, an autoscaler keeps the number between the two.
  prefill: {replicas: 2, maxReplicas: 0}
  decode: {replicas: 8, maxReplicas: 0}

# Build them from deploy/Dockerfile and deploy/Dockerfile.vllm, and name your own copy of etcd.
images:
  baton: baton
  vllm: baton-vllm
  renderer: baton-vllm-cpu
  etcd: etcd:3.5

# It has the keys `secret` and `api-keys`. For TLS, add a certificate and its key, and name them in `gateway.args`.
secretName: baton

# Gives each node its zone, from a label that pods get in Kubernetes 1.35 and later.
zones: false

gateway:
  replicas: 3
  cpu: 2
  memory: 2Gi
  args: []
  # Each gateway's usage log has a volume of this size. With "", there is no log.
  usageLogSize: 100Gi

# The ID table. Users' answers lie here, and every token waits for a sync, so name a class of encrypted SSDs.
table:
  storageClass: ""
  size: 32Gi
  cpu: 1
  memory: 8Gi

# The claim `baton-models`. Its class must be one that every zone can mount.
modelVolume:
  storageClass: ""
  size: 100Gi

# Pods there may reach the admin ports.
monitoringNamespace: monitoring
