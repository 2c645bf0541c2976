{{- $nodes := int .Values.nodes }}
{{- if lt $nodes 3 }}
{{- fail "nodes must be at least 3" }}
{{- end }}
{{- $controllers := dict "name" .Release.Name "first" 0 "count" 3 "roles" "broker,controller" }}
{{- $brokers := dict "name" (print .Release.Name "-broker") "first" 3 "count" (sub $nodes 3) "roles" "broker" }}
{{- $labels := dict "app.kubernetes.io/name" "hawser" "app.kubernetes.io/instance" .Release.Name }}
{{- $host := printf "$(POD).%s-nodes.%s.svc" .Release.Name .Release.Namespace }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ toJson $labels }}
{{- range list $controllers $brokers }}
{{- $own := merge (dict "app.kubernetes.io/component" .name) $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ .count }}
  ordinals: { start: {{ .first }} }
  podManagementPolicy: Parallel
  # Kubernetes would restart a node of each set at once, and go on before its replicas have caught
  # up. See docs/containers.md for the rolling restart.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: {{ toJson $own }}
  template:
    metadata:
      labels: {{ toJson $own }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $.Values.spreadOver | quote }}
              labelSelector:
                matchLabels: {{ toJson $labels }}
      containers:
        - name: hawser
          image: "{{ $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}"
          args:
            - node
            - --config=/etc/hawser/node-$(INDEX).toml
            - --set=roles={{ .roles }}
            - --set=advertise.kafka={{ $host }}:9092
            - --set=advertise.peer={{ $host }}:9093
            {{- range $.Values.settings }}
            - {{ print "--set=" . | quote }}
            {{- end }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: INDEX
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - { name: HAWSER_USER, value: admin }
            - { name: HAWSER_PASSWORD_FILE, value: /secrets/admin.password }
          ports:
            - { name: kafka, containerPort: 9092 }
            - { name: peer, containerPort: 9093 }
            - { name: http, containerPort: 9094 }
          readinessProbe:
            httpGet: { path: /ready, port: http }
            periodSeconds: 2
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: config, mountPath: /etc/hawser }
            - { name: secrets, mountPath: /secrets }
            {{- if $.Values.outside.host }}
            - { name: outside, mountPath: /outside }
            {{- end }}
      volumes:
        - { name: config, configMap: { name: {{ $.Release.Name | quote }} } }
        - { name: secrets, secret: { secretName: {{ $.Values.secret | quote }} } }
        {{- if $.Values.outside.host }}
        - { name: outside, secret: { secretName: {{ required "set outside.tlsSecret" $.Values.outside.tlsSecret | quote }} } }
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: { requests: { storage: {{ $.Values.storage.size | quote }} } }
{{- end }}
