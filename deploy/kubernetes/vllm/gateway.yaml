# A StatefulSet, so that each gateway has a disk of its own for its usage log, which outlives the pod.
# For TLS, add a certificate and its key to the secret, and give --tls-cert and --tls-key.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: baton-gateway}
spec:
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: baton, role: gateway}
  template:
    metadata:
      labels: {app: baton, role: gateway}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7001"}
    spec:
      # The delay, the drain, and time to release its lease and to finish its usage log.
      terminationGracePeriodSeconds: 330
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: baton, role: gateway}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: baton, role: gateway}
      automountServiceAccountToken: false
      # They would be variables that begin with BATON_, as settings do.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      # It starts before the gateway, and stops after it. Prompts reach it in plain HTTP, so it is on loopback.
      initContainers:
        - name: renderer
          restartPolicy: Always
          image: baton-vllm-cpu
          command: [vllm]
          args:
            - launch
            - render
            - $(MODEL_PATH)
            - --host=127.0.0.1
            - --port=8100
            - --middleware=baton_kv.routes.Routes
            - --disable-uvicorn-access-log
            - --max-model-len=$(MAX_MODEL_LEN)
            - --served-model-name=$(MODEL_NAME)
            - --enable-auto-tool-choice
            - --tool-call-parser=$(TOOL_CALL_PARSER)
            - --reasoning-parser=$(REASONING_PARSER)
          envFrom:
            - configMapRef: {name: baton-model}
          startupProbe:
            exec: &health
              command: [python3, -c, "import urllib.request; urllib.request.urlopen('http://127.0.0.1:8100/health')"]
            timeoutSeconds: 5
            periodSeconds: 5
            failureThreshold: 120
          livenessProbe:
            exec: *health
            timeoutSeconds: 10
          resources:
            requests: {cpu: 2, memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: models, mountPath: /models, readOnly: true}
            - {name: scratch, mountPath: /tmp}
      containers:
        - name: gateway
          image: baton
          args:
            - gateway
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP)
            - --etcd=http://baton-etcd:2379
            - --secret-file=/etc/baton/secret
            - --log-format=json
            - --served-model-name=$(MODEL_NAME)
            - --ids=baton-ids-0.baton-ids:7000,baton-ids-1.baton-ids:7000,baton-ids-2.baton-ids:7000,baton-ids-3.baton-ids:7000,baton-ids-4.baton-ids:7000
            - --api-keys=/etc/baton/api-keys
            - --vllm=http://127.0.0.1:8100
            - --usage-log=/var/log/baton/usage.jsonl
            # For this long it serves on, while the Service stops sending it requests.
            - --drain-delay=5s
            - --drain-timeout=300s
          envFrom:
            - configMapRef: {name: baton-model}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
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
          # It opens no port until the renderer has given it the vocabulary.
          startupProbe:
            httpGet: {path: /metrics, port: admin}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /metrics, port: admin}
          resources:
            requests: {cpu: 2, memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
            - {name: usage, mountPath: /var/log/baton}
      volumes:
        - name: secret
          secret: {secretName: baton}
        - name: models
          persistentVolumeClaim: {claimName: baton-models, readOnly: true}
        - {name: scratch, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: usage}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: baton-gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton, role: gateway}
