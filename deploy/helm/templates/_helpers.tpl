{{/* The models with their defaults, as JSON. Each gets a `slug` for Kubernetes' names, and its renderer's `port`. */}}
{{- define "baton.models" -}}
{{- $models := list }}
{{- $slugs := list }}
{{- range $place, $own := .Values.models }}
  {{- $slug := regexReplaceAll "[^a-z0-9]+" (lower $own.name) "-" | trunc 40 | trimAll "-" }}
  {{- if or (not $slug) (has $slug $slugs) }}
    {{- fail (printf "models: %q needs a name whose first 40 letters and digits are its own" $own.name) }}
  {{- end }}
  {{- $slugs = append $slugs $slug }}
  {{- $model := mergeOverwrite (deepCopy $.Values.modelDefaults) $own (dict "slug" $slug "port" (add 8100 $place)) }}
  {{- $usual := ternary (dict "cpu" 1 "memory" "1Gi") (dict "cpu" 8 "memory" "192Gi") (empty $model.path) }}
  {{- $model = set (merge $model $usual) "gpus" (ternary 0 $model.gpus (empty $model.path)) }}
  {{- $models = append $models $model }}
  {{- if ne (empty $model.path) (empty (first $models).path) }}
    {{- fail "models: give every model a `path`, or none" }}
  {{- end }}
{{- end }}
{{- toJson $models }}
{{- end }}

{{- define "baton.ids" -}}
--ids={{ range until 5 }}{{ if . }},{{ end }}baton-ids-{{ . }}.baton-ids:7000{{ end }}
{{- end }}

{{- define "baton.pod" -}}
automountServiceAccountToken: false
# They would be variables that begin with BATON_, as settings do.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  {{- if . }}
  # The image's group, so that it can write its volume. Kubernetes must leave the files' modes alone.
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  {{- end }}
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "baton.restricted" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Takes a workload's labels. */}}
{{- define "baton.spread" -}}
topologySpreadConstraints:
  {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - maxSkew: 1
    topologyKey: {{ . }}
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{ toJson $ }}
  {{- end }}
{{- end }}

{{- define "baton.metadata" -}}
metadata:
  labels: {{ toJson . }}
  annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7001"}
{{- end }}

{{/* The flags of every node, and their variables. Each takes whether the node has a zone. */}}
{{- define "baton.nodeArgs" -}}
- --name=$(POD_NAME)
{{- if . }}
- --zone=$(POD_ZONE)
{{- end }}
- --listen=0.0.0.0:7000
- --advertise=$(POD_IP)
- --etcd=http://baton-etcd:2379
- --secret-file=/etc/baton/secret
- --log-format=json
{{- end }}

{{- define "baton.nodeEnv" -}}
- {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
- {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
{{- if . }}
- name: POD_ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}
{{- end }}

{{/* No pod fetches or reports anything. */}}
{{- define "baton.vllmEnv" -}}
- {name: HF_HUB_OFFLINE, value: "1"}
- {name: VLLM_NO_USAGE_STATS, value: "1"}
{{- end }}

{{/* What a model's workers and renderers must agree on. */}}
{{- define "baton.vllmArgs" -}}
- {{ printf "--served-model-name=%s" .name | quote }}
{{- with .toolCallParser }}
- --enable-auto-tool-choice
- {{ printf "--tool-call-parser=%s" . | quote }}
{{- end }}
{{- with .reasoningParser }}
- {{ printf "--reasoning-parser=%s" . | quote }}
{{- end }}
{{- range .vllmArgs }}
- {{ quote . }}
{{- end }}
{{- end }}

{{/* No limit on CPU: a throttled node looks dead. */}}
{{- define "baton.resources" -}}
resources:
  requests: {cpu: {{ quote .cpu }}, memory: {{ quote .memory }}}
  limits: {memory: {{ quote .memory }}{{ with .gpus }}, nvidia.com/gpu: {{ . }}{{ end }}}
{{- end }}

{{- define "baton.liveness" -}}
# Not /health, which fails for reasons that a restart would not cure.
livenessProbe:
  httpGet: {path: /metrics, port: admin}
{{- end }}

{{- define "baton.clusterSecret" -}}
- name: secret
  secret: {secretName: {{ quote .Values.secretName }}, items: [{key: secret, path: secret}]}
{{- end }}

{{/* Takes a name, labels and how many may be away. */}}
{{- define "baton.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ index . 0 }}}
spec:
  maxUnavailable: {{ index . 2 }}
  selector:
    matchLabels: {{ index . 1 | toJson }}
{{- end }}
