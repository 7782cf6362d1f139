apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tierstream.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others by name.
  publishNotReadyAddresses: true
  selector: {{- include "tierstream.labels" . | nindent 4 }}
  ports:
    {{- include "tierstream.clientPorts" . | nindent 4 }}
    - {name: raft, port: {{ add .Values.port 1 }}}
{{- if .Values.external.domain }}
{{- range until (int .Values.nodeCount) }}
{{- $pod := printf "%s-%d" $.Release.Name . }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $pod }}-external
  labels: {{- include "tierstream.labels" $ | nindent 4 }}
  annotations:
    {{- merge (dict "external-dns.alpha.kubernetes.io/hostname" (printf "%s.%s" $pod $.Values.external.domain)) $.Values.external.annotations | toYaml | nindent 4 }}
spec:
  type: {{ $.Values.external.serviceType }}
  # A node that is not ready still answers clients, which it directs to the others.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $pod }}
  ports: {{- include "tierstream.clientPorts" $ | nindent 4 }}
{{- end }}
{{- end }}
