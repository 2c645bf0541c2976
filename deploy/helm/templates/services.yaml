# Clients bootstrap from this.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: { app.kubernetes.io/name: hawser, app.kubernetes.io/instance: {{ .Release.Name | quote }} }
  ports:
    - { name: kafka, port: 9092 }
    - { name: http, port: 9094 }
---
# Gives each node its name. None is ready until they have found one another.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: hawser, app.kubernetes.io/instance: {{ .Release.Name | quote }} }
  ports:
    - { name: peer, port: 9093 }
{{- if .Values.outside.host }}
{{- range until (int .Values.nodes) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-outside-{{ . }}
spec:
  type: NodePort
  selector:
    app.kubernetes.io/name: hawser
    app.kubernetes.io/instance: {{ $.Release.Name | quote }}
    apps.kubernetes.io/pod-index: {{ . | quote }}
  ports:
    - { name: kafka, port: 9095, nodePort: {{ add $.Values.outside.firstPort . }} }
{{- end }}
{{- end }}
