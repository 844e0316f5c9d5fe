{{- $labels := include "waybill.labels" (dict "root" . "component" "worker") }}
{{- $role := dict "root" . "role" .Values.worker "tlsPrefix" "worker-" "secretKeys" (list "worker.secret") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- $labels | nindent 4 }}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ .Values.worker.replicas }}
  {{- end }}
  # A coordinator refuses the workers of another build.
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "waybill.pod" $role | nindent 6 }}
      # SIGTERM drains a worker.
      terminationGracePeriodSeconds: {{ add .Values.worker.drainTimeoutSeconds 10 }}
      containers:
        - name: worker
          {{- include "waybill.container" . | nindent 10 }}
          args:
            - worker
            {{- range until (int .Values.coordinator.replicas) }}
            - --coordinator={{ include "waybill.coordinatorHost" (dict "root" $ "index" .) }}:8471
            {{- end }}
            - --directory=/var/lib/waybill/data
            - --threads={{ .Values.worker.threads }}
            - --disk-limit={{ int .Values.worker.diskMiB }}m
            - --drain-timeout={{ .Values.worker.drainTimeoutSeconds }}s
            {{- include "waybill.arguments" $role | nindent 12 }}
          resources:
            requests:
              cpu: {{ .Values.worker.threads | quote }}
              memory: {{ add .Values.worker.memoryMiB .Values.worker.pageCacheMiB }}Mi
              ephemeral-storage: {{ int .Values.worker.diskMiB }}Mi
