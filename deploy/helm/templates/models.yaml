{{- if (include "baton.models" . | fromJsonArray | first).path -}}
# Put the models' files here.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: baton-models
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteMany]
  {{- with .Values.modelVolume.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ quote .Values.modelVolume.size }}}
{{- end }}
