# One etcd with no volume is enough: requests never wait for it, and nodes register again if it comes
# back empty. Only a node that is starting needs it.
apiVersion: apps/v1
kind: Deployment
metadata: {name: baton-etcd}
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: baton-etcd}
  template:
    metadata:
      labels: {app: baton-etcd}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: etcd
          image: {{ quote .Values.images.etcd }}
          command: [etcd]
          args:
            - --data-dir=/data/etcd
            - --listen-client-urls=http://0.0.0.0:2379
            - --advertise-client-urls=http://baton-etcd:2379
            - --listen-peer-urls=http://0.0.0.0:2380
            - --auto-compaction-retention=1h
          readinessProbe:
            httpGet: {path: /health, port: 2379}
          resources:
            requests: {cpu: 250m, memory: 512Mi}
          {{- include "baton.restricted" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /data}
      volumes:
        - {name: data, emptyDir: {}}
---
apiVersion: v1
kind: Service
metadata: {name: baton-etcd}
spec:
  selector: {app: baton-etcd}
  ports:
    - {port: 2379}
