{{- $labels := include "waybill.labels" (dict "root" . "component" "coordinator") }}
{{- $role := dict "root" . "role" .Values.coordinator "tlsPrefix" "" "secretKeys" (list "client.secret" "worker.secret") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: 8470}
    - {name: control, port: 8471}
    - {name: grpc, port: 8472}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-coordinator
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "waybill.pod" $role | nindent 6 }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- $labels | nindent 20 }}
      containers:
        - name: coordinator
          {{- include "waybill.container" . | nindent 10 }}
          args:
            - coordinator
            - {{ printf "--data=%s" (required "data is required" .Values.data) | quote }}
            - --advertise=$(POD_NAME).{{ include "waybill.coordinatorDomain" . }}
            - --client-secret-file=/etc/waybill/client.secret
            {{- if .Values.autoscaling.enabled }}
            - --scale-up-time={{ .Values.autoscaling.scaleUpTime }}
            {{- end }}
            {{- include "waybill.arguments" $role | nindent 12 }}
          resources:
            requests: {cpu: {{ .Values.coordinator.cpu | quote }}, memory: {{ int .Values.coordinator.memoryMiB }}Mi}
          # /ready would fail on a standby, and on a leader that has no workers.
          readinessProbe:
            httpGet: {path: /health, port: 8470, scheme: {{ ternary "HTTPS" "HTTP" .Values.tls }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
