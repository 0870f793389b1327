# For TLS, add a certificate and its key to the secret, and give --tls-cert and --tls-key.
apiVersion: apps/v1
kind: Deployment
metadata: {name: baton-gateway}
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {app: baton, role: gateway}
  template:
    metadata:
      labels: {app: baton, role: gateway}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7001"}
    spec:
      # The delay, the drain, and time to release its lease.
      terminationGracePeriodSeconds: 320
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
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: baton
          args:
            - gateway
            - --name=$(POD_NAME)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP)
            - --etcd=http://baton-etcd:2379
            - --ids=baton-ids-0.baton-ids:7000,baton-ids-1.baton-ids:7000,baton-ids-2.baton-ids:7000,baton-ids-3.baton-ids:7000,baton-ids-4.baton-ids:7000
            - --secret-file=/etc/baton/secret
            - --log-format=json
            - --api-keys=/etc/baton/api-keys
            # For this long it serves on, while the Service stops sending it requests.
            - --drain-delay=5s
            - --drain-timeout=300s
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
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
          # Not /health, which fails for reasons that a restart would not cure.
          livenessProbe:
            httpGet: {path: /metrics, port: admin}
          resources:
            requests: {cpu: 1, memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: baton}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: baton-gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton, role: gateway}
