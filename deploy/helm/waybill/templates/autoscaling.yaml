{{- if .Values.autoscaling.enabled }}
{{- $scaling := .Values.autoscaling }}
{{- $labels := include "waybill.labels" (dict "root" . "component" "worker") }}
apiVersion: keda.sh/v1alpha1
kind: TriggerAuthentication
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- $labels | nindent 4 }}
spec:
  secretTargetRef:
    - parameter: token
      name: {{ $scaling.tokenSecretName | default .Values.secretName }}
      key: {{ ternary "client.secret" "token" (empty $scaling.tokenSecretName) }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- $labels | nindent 4 }}
spec:
  scaleTargetRef: {name: {{ .Release.Name }}-worker}
  minReplicaCount: {{ $scaling.minWorkers }}
  maxReplicaCount: {{ $scaling.maxWorkers }}
  pollingInterval: 10
  cooldownPeriod: {{ $scaling.scaleDownDelaySeconds }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleUp:
          policies:
            - {type: Pods, value: {{ $scaling.maxWorkers }}, periodSeconds: 15}
        scaleDown:
          stabilizationWindowSeconds: {{ $scaling.scaleDownDelaySeconds }}
  # The greatest count applies, and a standby's is 0.
  triggers:
    {{- range until (int .Values.coordinator.replicas) }}
    - type: metrics-api
      authenticationRef: {name: {{ $.Release.Name }}-worker}
      metadata:
        url: {{ ternary "https" "http" $.Values.tls }}://{{ include "waybill.coordinatorHost" (dict "root" $ "index" .) }}:8470/v1/scaling
        valueLocation: desired_workers
        targetValue: "1"
        authMode: bearer
    {{- end }}
{{- end }}
