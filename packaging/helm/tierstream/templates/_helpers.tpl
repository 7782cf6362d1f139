{{- define "tierstream.labels" -}}
app.kubernetes.io/name: tierstream
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tierstream.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "tierstream.clientPorts" -}}
- {name: client, port: {{ int .Values.port }}}
- {name: kafka, port: {{ add .Values.port 2 }}}
- {name: https, port: {{ add .Values.port 3 }}}
{{- end }}

{{- define "tierstream.properties" -}}
{{- if lt (int .Values.nodeCount) (int .Values.voterCount) }}
{{- fail (printf "nodeCount=%v must be at least voterCount=%v" .Values.nodeCount .Values.voterCount) }}
{{- end }}
{{- range list "object-store.endpoint" "object-store.bucket" }}
{{- $_ := required (printf "settings must have %s" .) (get $.Values.settings .) }}
{{- end }}
{{- $voters := list }}
{{- range until (int .Values.voterCount) }}
{{- $voters = append $voters (printf "%d@%s-%d.%s:%d:%d" . $.Release.Name . (include "tierstream.domain" $) (int $.Values.port) (add $.Values.port 1)) }}
{{- end -}}
controller.voters={{ join "," $voters }}
listen.host=0.0.0.0
listen.port={{ int .Values.port }}
kafka.port={{ add .Values.port 2 }}
data.directory=/var/lib/tierstream/data
security.directory=/etc/tierstream/security
{{- range $name, $value := .Values.settings }}
{{- /* Helm reads a number as a float, and would print a large one with an exponent. */}}
{{ $name }}={{ kindIs "float64" $value | ternary (toJson $value) $value }}
{{- end }}
{{- end }}
