{{/* The name of a node's volume with this number. */}}
{{- define "hawser.disk" }}data{{ if . }}-{{ . }}{{ end }}{{ end }}

{{- define "hawser.tlsSecret" }}{{ .Values.tls.secret | default (print .Release.Name "-tls") }}{{ end }}
