{{- $labels := dict "app" "baton" "role" "ids" -}}
# The ID table's five replicas. Each has a volume, and one that starts with an empty one copies the table from the others.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: baton-ids}
spec:
  replicas: 5
  serviceName: baton-ids
  # A replica is ready only once a majority runs. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    {{- include "baton.metadata" $labels | nindent 4 }}
    spec:
      # With two, two and one in three zones, a majority outlives any zone.
      {{- include "baton.spread" $labels | nindent 6 }}
      {{- include "baton.pod" true | nindent 6 }}
      containers:
        - name: ids
          image: {{ quote .Values.images.baton }}
          args:
            - ids
            {{- include "baton.nodeArgs" false | nindent 12 }}
            - --ordinal=$(POD_INDEX)
            - {{ include "baton.ids" . }}
            - --data-dir=/var/lib/baton/ids
          env:
            {{- include "baton.nodeEnv" false | nindent 12 }}
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports:
            - {name: calls, containerPort: 7000}
            - {name: admin, containerPort: 7001}
          # It passes once this replica has the table and a vote, and so paces an update.
          readinessProbe:
            httpGet: {path: /health, port: admin}
            periodSeconds: 2
          # It reads its disk first, which may take a minute.
          startupProbe:
            httpGet: {path: /metrics, port: admin}
            periodSeconds: 1
            failureThreshold: 600
          {{- include "baton.liveness" . | nindent 10 }}
          {{- include "baton.resources" .Values.table | nindent 10 }}
          {{- include "baton.restricted" . | nindent 10 }}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
            - {name: table, mountPath: /var/lib/baton}
      volumes:
        {{- include "baton.clusterSecret" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: table}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.table.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.table.size }}}
---
# Founds the table once all five replicas run. It does nothing unless all five volumes are empty.
# It is no hook, since `helm install --wait` would run that only once the replicas were ready.
apiVersion: batch/v1
kind: Job
metadata: {name: baton-ids-init-{{ .Release.Revision }}}
spec:
  backoffLimit: 100
  template:
    metadata:
      labels: {app: baton, role: init}
    spec:
      restartPolicy: OnFailure
      {{- include "baton.pod" false | nindent 6 }}
      containers:
        - name: init
          image: {{ quote .Values.images.baton }}
          args:
            - ids
            - init
            - {{ include "baton.ids" . }}
            - --secret-file=/etc/baton/secret
          {{- include "baton.resources" (dict "cpu" "10m" "memory" "64Mi") | nindent 10 }}
          {{- include "baton.restricted" . | nindent 10 }}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
      volumes:
        {{- include "baton.clusterSecret" . | nindent 8 }}
---
# Gives each replica its name in DNS, which the others need before it is ready.
apiVersion: v1
kind: Service
metadata: {name: baton-ids}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ toJson $labels }}
  ports:
    - {name: calls, port: 7000}
    - {name: admin, port: 7001}
---
{{ include "baton.budget" (list "baton-ids" $labels 1) }}
