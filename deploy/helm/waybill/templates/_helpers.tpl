{{- define "waybill.labels" -}}
app.kubernetes.io/name: waybill
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "waybill.coordinatorDomain" -}}
{{ .Release.Name }}-coordinator.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "waybill.coordinatorHost" -}}
{{ .root.Release.Name }}-coordinator-{{ .index }}.{{ include "waybill.coordinatorDomain" .root }}
{{- end }}

{{/* The arguments of both roles. tlsPrefix starts the names of the role's certificate and key. */}}
{{- define "waybill.arguments" -}}
- {{ printf "--store=%s" (required "store is required" .root.Values.store) | quote }}
- --bind=$(POD_IP)
- --memory={{ int .role.memoryMiB }}m
- --worker-secret-file=/etc/waybill/worker.secret
{{- if .root.Values.tls }}
- --tls-certificate=/etc/waybill/{{ .tlsPrefix }}certificate.pem
- --tls-key=/etc/waybill/{{ .tlsPrefix }}key.pem
{{- else }}
- --no-tls
{{- end }}
{{- range $key, $value := .role.config }}
- {{ printf "--%s=%v" $key $value | quote }}
{{- end }}
{{- end }}

{{- define "waybill.container" -}}
image: {{ required "image is required" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  {{- with .Values.env }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
volumeMounts:
  - {name: secrets, mountPath: /etc/waybill, readOnly: true}
  - {name: data, mountPath: /var/lib/waybill}
  {{- with .Values.extraVolumeMounts }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end }}

{{/* A pod mounts only the secrets of its role. */}}
{{- define "waybill.pod" -}}
serviceAccountName: {{ .root.Values.serviceAccountName }}
securityContext: {runAsNonRoot: true, fsGroup: 10001}
nodeSelector: {{ toJson .role.nodeSelector }}
tolerations: {{ toJson .role.tolerations }}
volumes:
  - name: secrets
    secret:
      secretName: {{ .root.Values.secretName }}
      defaultMode: 288
      items:
        {{- $tlsKeys := list (print .tlsPrefix "certificate.pem") (print .tlsPrefix "key.pem") }}
        {{- range concat .secretKeys (ternary $tlsKeys list .root.Values.tls) }}
        - {key: {{ . }}, path: {{ . }}}
        {{- end }}
  - {name: data, emptyDir: {}}
  {{- with .root.Values.extraVolumes }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
{{- end }}
