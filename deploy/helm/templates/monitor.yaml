{{- if .Values.podMonitor.secret }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: hawser, app.kubernetes.io/instance: {{ .Release.Name | quote }} }
  podMetricsEndpoints:
    - port: http
      scheme: https
      basicAuth:
        username: { name: {{ .Values.podMonitor.secret | quote }}, key: username }
        password: { name: {{ .Values.podMonitor.secret | quote }}, key: password }
      tlsConfig:
        serverName: {{ .Release.Name }}.{{ .Release.Namespace }}.svc
        ca:
          secret: { name: {{ include "hawser.tlsSecret" . | quote }}, key: ca.crt }
{{- end }}
