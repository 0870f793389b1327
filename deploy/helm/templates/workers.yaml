{{- range $seed, $model := include "baton.models" . | fromJsonArray }}
{{- range $role := list "prefill" "decode" }}
{{- $name := printf "baton-%s-%s" $role $model.slug }}
{{- $labels := dict "app" "baton" "role" $role "model" $model.slug }}
{{- $stage := get $model $role }}
---
# A worker starts its own vLLM or NIC process, and they end together. Its pool counts against its memory.
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  {{- if not $stage.maxReplicas }}
  replicas: {{ int $stage.replicas }}
  {{- end }}
  # The new pod is ready before an old one drains, and so can take its KV cache. That needs one spare worker's GPUs.
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  progressDeadlineSeconds: 1800
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    {{- include "baton.metadata" $labels | nindent 4 }}
    spec:
      # The drain, and time for vLLM to stop.
      terminationGracePeriodSeconds: 320
      {{- with $model.nodeSelector }}
      nodeSelector: {{ toJson . }}
      {{- end }}
      {{- if $model.path }}
      tolerations:
        - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
      {{- end }}
      {{- include "baton.spread" $labels | nindent 6 }}
      {{- include "baton.pod" false | nindent 6 }}
      containers:
        - name: {{ $role }}
          image: {{ ternary $.Values.images.baton $.Values.images.vllm (empty $model.path) | quote }}
          args:
            - {{ $role }}
            {{- include "baton.nodeArgs" $.Values.zones | nindent 12 }}
            - {{ printf "--served-model-name=%s" $model.name | quote }}
            {{- with $model.maxModelLen }}
            - --max-model-len={{ int . }}
            {{- end }}
            - --drain-timeout=300s
            {{- range $model.workerArgs }}
            - {{ quote . }}
            {{- end }}
            {{- if $model.path }}
            # The one in each gateway's own pod.
            - --renderer=http://127.0.0.1:{{ $model.port }}
            - --vllm=http://127.0.0.1:8099
            - {{ printf "--vllm-model=/models/%s" $model.path | quote }}
            - --
            - --tensor-parallel-size={{ max 1 $model.gpus }}
            {{- include "baton.vllmArgs" $model | nindent 12 }}
            {{- else }}
            - --model-seed={{ $seed }}
            {{- end }}
          env:
            {{- include "baton.nodeEnv" $.Values.zones | nindent 12 }}
            {{- if $model.path }}
            {{- include "baton.vllmEnv" . | nindent 12 }}
            {{- end }}
          ports:
            - {name: calls, containerPort: 7000}
            - {name: admin, containerPort: 7001}
          # It passes once the model is loaded, and a page has crossed to or from this pod.
          readinessProbe:
            httpGet: {path: /health, port: admin}
            periodSeconds: 2
          {{- include "baton.liveness" . | nindent 10 }}
          {{- include "baton.resources" $model | nindent 10 }}
          {{- include "baton.restricted" . | nindent 10 }}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
            {{- if $model.path }}
            - {name: models, mountPath: /models, readOnly: true}
            - {name: scratch, mountPath: /tmp}
            - {name: shared-memory, mountPath: /dev/shm}
            {{- end }}
      volumes:
        {{- include "baton.clusterSecret" $ | nindent 8 }}
        {{- if $model.path }}
        - name: models
          persistentVolumeClaim: {claimName: baton-models, readOnly: true}
        - {name: scratch, emptyDir: {}}
        - {name: shared-memory, emptyDir: {medium: Memory, sizeLimit: 8Gi}}
        {{- end }}
---
{{ include "baton.budget" (list $name $labels "25%") }}
{{- if $stage.maxReplicas }}
{{- if not (regexMatch "^[A-Za-z0-9]([-_.A-Za-z0-9]{0,61}[A-Za-z0-9])?$" $model.name) }}
{{- fail (printf "models: %q has `maxReplicas`, so its name must be valid as a label's value" $model.name) }}
{{- end }}
---
# deploy/prometheus/scaling.yml records its metric.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: {{ $name }}}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ int $stage.replicas }}
  maxReplicas: {{ int $stage.maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: baton_replicas_needed
          selector:
            matchLabels: {model_name: {{ quote $model.name }}, stage: {{ $role }}}
        target: {type: AverageValue, averageValue: "1"}
  # A worker takes minutes to start.
  behavior:
    scaleUp:
      policies:
        - {type: Percent, value: 50, periodSeconds: 120}
    scaleDown:
      stabilizationWindowSeconds: 900
      policies:
        - {type: Percent, value: 10, periodSeconds: 300}
{{- end }}
{{- end }}
{{- end }}
