# Clients bootstrap from this. A node that is catching up is not ready but serves, and all may be so at once.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: hawser, app.kubernetes.io/instance: {{ .Release.Name | quote }} }
  ports:
    - { name: kafka, port: 9092 }
    - { name: http, port: 9094 }
    {{- if not .Values.tls.everywhere }}
    - { name: kafka-tls, port: 9096 }
    {{- end }}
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
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: hawser
    app.kubernetes.io/instance: {{ $.Release.Name | quote }}
    apps.kubernetes.io/pod-index: {{ . | quote }}
  ports:
    - { name: kafka, port: 9095, nodePort: {{ add $.Values.outside.firstPort . }} }
{{- end }}
{{- end }}
