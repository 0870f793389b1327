# The ID table's five replicas. Each has a volume, and one that starts with an empty one copies the table from the others.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: baton-ids}
spec:
  replicas: 5 # As many as --ids names: twice here, and in gateway.yaml.
  serviceName: baton-ids
  # A replica is ready only once a majority runs. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: baton, role: ids}
  template:
    metadata:
      labels: {app: baton, role: ids}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7001"}
    spec:
      # With two, two and one in three zones, a majority outlives any zone.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: baton, role: ids}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: baton, role: ids}
      automountServiceAccountToken: false
      # They would be variables that begin with BATON_, as settings do.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        # The image's group, so that it can write the volume. Kubernetes must leave the files' modes alone.
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ids
          image: baton
          args:
            - ids
            - --name=$(POD_NAME)
            - --ordinal=$(POD_INDEX)
            - --ids=baton-ids-0.baton-ids:7000,baton-ids-1.baton-ids:7000,baton-ids-2.baton-ids:7000,baton-ids-3.baton-ids:7000,baton-ids-4.baton-ids:7000
            - --data-dir=/var/lib/baton/ids
            - --listen=0.0.0.0:7000
            - --advertise=$(POD_IP)
            - --etcd=http://baton-etcd:2379
            - --secret-file=/etc/baton/secret
            - --log-format=json
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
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
          # Not /health, which fails for reasons that a restart would not cure.
          livenessProbe:
            httpGet: {path: /metrics, port: admin}
          resources:
            requests: {cpu: 1, memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /etc/baton, readOnly: true}
            - {name: table, mountPath: /var/lib/baton}
      volumes:
        - name: secret
          secret: {secretName: baton, items: [{key: secret, path: secret}]}
  # Users' answers lie here, and every token waits for a sync. Name a storage class of encrypted SSDs.
  volumeClaimTemplates:
    - metadata: {name: table}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
---
# Founds the table once all five replicas run. It does nothing unless all five volumes are empty.
apiVersion: batch/v1
kind: Job
metadata: {name: baton-ids-init}
spec:
  backoffLimit: 100
  # A Job cannot be changed, so one that stayed would fail the `kubectl apply` of the next image.
  ttlSecondsAfterFinished: 60
  template:
    metadata:
      labels: {app: baton, role: init}
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: baton
          args:
            - ids
            - init
            - --ids=baton-ids-0.baton-ids:7000,baton-ids-1.baton-ids:7000,baton-ids-2.baton-ids:7000,baton-ids-3.baton-ids:7000,baton-ids-4.baton-ids:7000
            - --secret-file=/etc/baton/secret
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 64Mi}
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
# Gives each replica its name in DNS, which the others need before it is ready.
apiVersion: v1
kind: Service
metadata: {name: baton-ids}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: baton, role: ids}
  ports:
    - {name: calls, port: 7000}
    - {name: admin, port: 7001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: baton-ids}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton, role: ids}
