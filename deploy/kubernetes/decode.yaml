# Decode starts its own NIC process, and shares its pool with it through a memfd. So the pool,
# --pages times --page-bytes, counts against the memory limit, and /dev/shm is not used.
apiVersion: apps/v1
kind: Deployment
metadata: {name: baton-decode}
spec:
  replicas: 8
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {app: baton, role: decode}
  template:
    metadata:
      labels: {app: baton, role: decode}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7001"}
    spec:
      terminationGracePeriodSeconds: 75
      automountServiceAccountToken: false
      # They would be variables that begin with BATON_, as settings do.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: decode
          image: baton
          args:
            - decode
            - --name=$(POD_NAME)
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP)
            - --etcd=http://baton-etcd:2379
            - --secret-file=/etc/baton/secret
            - --log-format=json
            - --pages=250000
            - --drain-timeout=65s
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: calls, containerPort: 7000}
            - {name: admin, containerPort: 7001}
            - {name: nic, containerPort: 7002}
          readinessProbe:
            httpGet: {path: /health, port: admin}
            periodSeconds: 2
          # Not /health, which fails for reasons that a restart would not cure.
          livenessProbe:
            httpGet: {path: /metrics, port: admin}
          resources:
            requests: {cpu: 1, memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: baton, items: [{key: secret, path: secret}]}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: baton-decode}
spec:
  maxUnavailable: 25%
  selector:
    matchLabels: {app: baton, role: decode}
