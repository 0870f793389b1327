apiVersion: v1
kind: Service
metadata: {name: baton}
spec:
  selector: {app: baton, role: gateway}
  ports:
    - {name: http, port: 80, targetPort: http}
---
# The admin port and etcd ask for no login.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: baton}
spec:
  podSelector:
    matchExpressions:
      - {key: app, operator: In, values: [baton, baton-etcd]}
  ingress:
    - from:
        - podSelector:
            matchLabels: {app: baton}
    - ports:
        - {port: http}
    - from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: {{ quote .Values.monitoringNamespace }}}
      ports:
        - {port: admin}
