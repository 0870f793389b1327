{{- $labels := dict "app" "baton" "role" "gateway" }}
{{- $models := include "baton.models" . | fromJsonArray }}
{{- $isReal := (first $models).path }}
{{- $logSize := .Values.gateway.usageLogSize -}}
# A StatefulSet, so that each gateway has a disk of its own for its usage log, which outlives the pod.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: baton-gateway}
spec:
  replicas: {{ .Values.gateway.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    {{- include "baton.metadata" $labels | nindent 4 }}
    spec:
      # The delay, the drain, and time to release its lease. It waits as long again for a usage log's disk.
      terminationGracePeriodSeconds: {{ if $logSize }}620{{ else }}330{{ end }}
      {{- include "baton.spread" $labels | nindent 6 }}
      {{- include "baton.pod" true | nindent 6 }}
      {{- if $isReal }}
      # Each starts before the gateway, and stops after it. vLLM's own routes have no password, so it is on loopback.
      initContainers:
        {{- range $models }}
        {{- $health := printf "import urllib.request; urllib.request.urlopen('http://127.0.0.1:%d/health')" (int .port) }}
        - name: renderer-{{ .slug }}
          restartPolicy: Always
          image: {{ quote $.Values.images.renderer }}
          command: [vllm]
          args:
            - launch
            - render
            - {{ printf "/models/%s" .path | quote }}
            - --host=127.0.0.1
            - --port={{ .port }}
            - --middleware=baton_kv.routes.Routes
            - --disable-uvicorn-access-log
            {{- with .maxModelLen }}
            - --max-model-len={{ int . }}
            {{- end }}
            {{- include "baton.vllmArgs" . | nindent 12 }}
          env:
            {{- include "baton.vllmEnv" . | nindent 12 }}
            - {name: BATON_SECRET_FILE, value: /etc/baton/secret}
          startupProbe:
            exec: {command: [python3, -c, {{ quote $health }}]}
            timeoutSeconds: 5
            periodSeconds: 5
            failureThreshold: 120
          livenessProbe:
            exec: {command: [python3, -c, {{ quote $health }}]}
            timeoutSeconds: 10
          {{- include "baton.resources" (dict "cpu" 2 "memory" "4Gi") | nindent 10 }}
          {{- include "baton.restricted" . | nindent 10 }}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
            - {name: models, mountPath: /models, readOnly: true}
            - {name: scratch, mountPath: /tmp}
        {{- end }}
      {{- end }}
      containers:
        - name: gateway
          image: {{ quote .Values.images.baton }}
          args:
            - gateway
            {{- include "baton.nodeArgs" .Values.zones | nindent 12 }}
            - {{ include "baton.ids" . }}
            - --api-keys=/etc/baton/api-keys
            {{- range $models }}
            - {{ printf "--served-model-name=%s" .name | quote }}
            {{- end }}
            {{- if $isReal }}
            - --vllm={{ range $place, $it := $models }}{{ if $place }},{{ end }}http://127.0.0.1:{{ .port }}{{ end }}
            {{- end }}
            {{- if $logSize }}
            - --usage-log=/var/log/baton/usage.jsonl
            {{- end }}
            # For this long it serves on, while the Service stops sending it requests.
            - --drain-delay=5s
            - --drain-timeout=300s
            {{- range .Values.gateway.args }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "baton.nodeEnv" .Values.zones | nindent 12 }}
          ports:
            - {name: calls, containerPort: 7000}
            - {name: admin, containerPort: 7001}
            - {name: http, containerPort: 8000}
          # Not /health, which would empty the Service when all gateways lack the same thing.
          readinessProbe:
            httpGet: {path: /in-service, port: admin}
            # A gateway that refuses what others can serve must leave within 2 s.
            periodSeconds: 1
            failureThreshold: 1
            timeoutSeconds: 3
          # It opens no port until a renderer has given it the vocabulary.
          startupProbe:
            httpGet: {path: /metrics, port: admin}
            periodSeconds: 2
            failureThreshold: 150
          {{- include "baton.liveness" . | nindent 10 }}
          {{- include "baton.resources" .Values.gateway | nindent 10 }}
          {{- include "baton.restricted" . | nindent 10 }}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
            {{- if $logSize }}
            - {name: usage, mountPath: /var/log/baton}
            {{- end }}
      volumes:
        - name: secret
          secret: {secretName: {{ quote .Values.secretName }}}
        {{- if $isReal }}
        - name: models
          persistentVolumeClaim: {claimName: baton-models, readOnly: true}
        - {name: scratch, emptyDir: {}}
        {{- end }}
  {{- with $logSize }}
  volumeClaimTemplates:
    - metadata: {name: usage}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: {{ quote . }}}
  {{- end }}
---
{{ include "baton.budget" (list "baton-gateway" $labels 1) }}
