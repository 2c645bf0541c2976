{{- $nodes := int .Values.nodes }}
{{- if and .Values.racks (lt (len .Values.racks) $nodes) }}
{{- fail "racks must list the zone of every node" }}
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
  # With maxUnavailable, Kubernetes would not count a StatefulSet whose only pod is gone.
  minAvailable: {{ sub $nodes 1 }}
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
  # Kubernetes would restart a node of each set at once, whatever the disruption budget says.
  # See docs/containers.md for the rolling restart.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: {{ toJson $own }}
  template:
    metadata:
      labels: {{ merge (dict) $own $.Values.podLabels | toJson }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      serviceAccountName: {{ $.Values.serviceAccountName | quote }}
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $.Values.nodeSelector }}
      tolerations: {{ toJson $.Values.tolerations }}
      priorityClassName: {{ $.Values.priorityClassName | quote }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ toJson $own }}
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
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          args:
            - node
            - --config=/etc/hawser/node-$(INDEX).toml
            - --set=roles={{ .roles }}
            - --set=advertise.kafka={{ $host }}:9092
            - --set=advertise.peer={{ $host }}:9093
            {{- if not $.Values.tls.everywhere }}
            # The HTTP port takes this certificate too, since this listener's name comes first.
            - --set=listeners.encrypted.listen=0.0.0.0:9096
            - --set=listeners.encrypted.advertise={{ $host }}:9096
            - --set=listeners.encrypted.sasl=SCRAM-SHA-512
            - --set=listeners.encrypted.tls.certificate=/tls/tls.crt
            - --set=listeners.encrypted.tls.key=/tls/tls.key
            {{- end }}
            {{- if not $.Values.racks }}
            - --set=rack=$(ZONE)
            {{- end }}
            {{- range $.Values.settings }}
            - {{ print "--set=" . | quote }}
            {{- end }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: INDEX
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - { name: HAWSER_USER, value: admin }
            - { name: HAWSER_PASSWORD_FILE, value: /secrets/admin.password }
            {{- if $.Values.tls.everywhere }}
            - { name: HAWSER_BOOTSTRAP, value: "{{ $host }}:9092" }
            - { name: HAWSER_TLS_CA, value: /tls/ca.crt }
            {{- end }}
            {{- range $.Values.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson $.Values.envFrom }}
          ports:
            - { name: kafka, containerPort: 9092 }
            - { name: peer, containerPort: 9093 }
            - { name: http, containerPort: 9094 }
          # The disruption budget counts a node only while its replicas are in sync.
          readinessProbe:
            httpGet: { path: "/ready?in-sync", port: http }
            periodSeconds: 2
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            {{- range until (int $.Values.storage.disks) }}
            - { name: {{ include "hawser.disk" . }}, mountPath: /{{ include "hawser.disk" . }} }
            {{- end }}
            - { name: tls, mountPath: /tls }
            - { name: config, mountPath: /etc/hawser }
            - { name: secrets, mountPath: /secrets }
            {{- if $.Values.outside.host }}
            - { name: outside, mountPath: /outside }
            {{- end }}
            {{- range $.Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - { name: tls, secret: { secretName: {{ include "hawser.tlsSecret" $ | quote }} } }
        - { name: config, configMap: { name: {{ $.Release.Name | quote }} } }
        - { name: secrets, secret: { secretName: {{ $.Values.secret | quote }} } }
        {{- if $.Values.outside.host }}
        - { name: outside, secret: { secretName: {{ required "set outside.tlsSecret" $.Values.outside.tlsSecret | quote }} } }
        {{- end }}
        {{- range $.Values.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    {{- range until (int $.Values.storage.disks) }}
    - metadata: { name: {{ include "hawser.disk" . }} }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources: { requests: { storage: {{ $.Values.storage.size | quote }} } }
    {{- end }}
{{- end }}
