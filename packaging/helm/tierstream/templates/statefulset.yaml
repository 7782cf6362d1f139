apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tierstream.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ int .Values.nodeCount }}
  # The first start needs every voter. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tierstream.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tierstream.labels" . | nindent 8 }}
      annotations:
        checksum/settings: {{ include "tierstream.properties" . | sha256sum | quote }}
    spec:
      serviceAccountName: {{ .Values.serviceAccountName }}
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "tierstream.labels" . | nindent 18 }}
      {{- if .Values.zoneLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "tierstream.labels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: node
          image: {{ required "image must name an image built from packaging/Dockerfile" .Values.image | quote }}
          args: [node, --config, /etc/tierstream/config/node.properties]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIERSTREAM_SET_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            {{- if .Values.zoneLabel }}
            # If the pod lacks that label, the value is empty, and the node is a zone of its own.
            - name: TIERSTREAM_SET_NODE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ .Values.zoneLabel }}']"}}
            {{- end }}
            - name: TIERSTREAM_SET_ADVERTISED_HOST
              value: $(POD_NAME).{{ include "tierstream.domain" . }}
            {{- if .Values.external.domain }}
            - name: TIERSTREAM_SET_EXTERNAL_HOST
              value: $(POD_NAME).{{ .Values.external.domain }}
            {{- end }}
            # A replaced pod has a new address, and the JVM would keep the old one for 30 s.
            - name: TIERSTREAM_JAVA_OPTS
              value: {{ printf "-Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=0 %s" .Values.javaOptions | quote }}
          {{- with .Values.credentialsSecret }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          ports:
            - {name: https, containerPort: {{ add .Values.port 3 }}}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tierstream/config, readOnly: true}
            - {name: security, mountPath: /etc/tierstream/security, readOnly: true}
            - {name: data, mountPath: /var/lib/tierstream}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        - name: security
          secret: {secretName: {{ .Values.securitySecret | quote }}, defaultMode: 288}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
