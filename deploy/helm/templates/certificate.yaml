{{- if not .Values.tls.secret }}
{{- $name := include "hawser.tlsSecret" . }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
type: kubernetes.io/tls
{{- with lookup "v1" "Secret" .Release.Namespace $name }}
data: {{ toJson .data }}
{{- else }}
{{- $service := printf "%s.%s.svc" .Release.Name .Release.Namespace }}
{{- $nodes := printf "*.%s-nodes.%s.svc" .Release.Name .Release.Namespace }}
{{- $authority := genCA (print .Release.Name "-authority") 3650 }}
{{- $own := genSignedCert .Release.Name nil (list $service $nodes .Release.Name "localhost") 3650 $authority }}
data:
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $own.Cert }}
  tls.key: {{ b64enc $own.Key }}
{{- end }}
{{- end }}
