apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tierstream.labels" . | nindent 4 }}
data:
  node.properties: |
    {{- include "tierstream.properties" . | nindent 4 }}
