{{- $domain := printf "%s-nodes.%s.svc" .Release.Name .Release.Namespace }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  node.toml: |
    cluster = {{ .Release.Name | quote }}
    roles = ["broker"]
    disks = ["/data"]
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
