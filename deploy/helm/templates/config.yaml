{{- $domain := printf "%s-nodes.%s.svc" .Release.Name .Release.Namespace }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  {{- range $id := until (int .Values.nodes) }}
  node-{{ $id }}.toml: |
    cluster = {{ $.Release.Name | quote }}
    id = {{ $id }}
    roles = ["broker"]
    {{- if $.Values.racks }}
    rack = {{ index $.Values.racks $id | toJson }}
    {{- end }}
    disks = [{{ range until (int $.Values.storage.disks) }}"/{{ include "hawser.disk" . }}", {{ end }}]
    controllers = [
    {{- range until 3 }}
      "{{ . }}@{{ $.Release.Name }}-{{ . }}.{{ $domain }}:9093",
    {{- end }}
    ]

    [listen]
    kafka = "0.0.0.0:9092"
    peer = "0.0.0.0:9093"
    http = "0.0.0.0:9094"

    [security]
    sasl = ["SCRAM-SHA-512"]
    admin_password_file = "/secrets/admin.password"
    node_secret_file = "/secrets/node.secret"
    {{- if $.Values.tls.everywhere }}

    [tls]
    certificate = "/tls/tls.crt"
    key = "/tls/tls.key"
    peer_ca = "/tls/ca.crt"
    {{- end }}
    {{- with $.Values.outside }}
    {{- if .host }}

    [listeners.outside]
    listen = "0.0.0.0:9095"
    advertise = "{{ .host }}:{{ add .firstPort $id }}"
    sasl = ["SCRAM-SHA-512"]
    tls = { certificate = "/outside/tls.crt", key = "/outside/tls.key" }
    {{- end }}
    {{- end }}
  {{- end }}
