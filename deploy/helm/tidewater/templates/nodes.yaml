{{- $file := include "tidewater.file" . | fromJson }}
{{- $labels := include "tidewater.labels" (list . "node") }}
apiVersion: v1
kind: ConfigMap
metadata: { name: {{ .Release.Name | quote }}, labels: {{ $labels }} }
data:
  cluster.toml: {{ toJson .Values.clusterFile }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ .Release.Name | quote }}, labels: {{ $labels }} }
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ len $file.machines }}
  # No pod is ready until the others run. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  # A node that has caught up gets its leaders back within a few seconds.
  minReadySeconds: 5
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }}, annotations: { kubectl.kubernetes.io/default-container: node } }
    spec:
      {{- include "tidewater.pod" . | nindent 6 }}
      # Longer than `up` waits for a node that has outside calls under way.
      terminationGracePeriodSeconds: 180
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: {{ $labels }} } }
      initContainers:
        - {{- include "tidewater.copier" (list . "once") | nindent 10 }}
      containers:
        - name: node
          image: {{ include "tidewater.image" . }}
          args:
            - up
            - --dir=/data/cluster
            - --config=/etc/tidewater/cluster.toml
            - --machine=m$(POD_INDEX)
            - --listen=0.0.0.0
            - --stop-notice-s={{ .Values.stopNoticeSeconds }}
            - --no-log-files
            {{- range .Values.arguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - {{ include "tidewater.podIndex" . }}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - { name: links, containerPort: {{ $file.base_port }} }
            - { name: https, containerPort: {{ add1 $file.base_port }} }
          # There is no liveness probe: a node restarts itself, and may rightly take minutes to read its disk.
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 6
          resources: {{ toJson .Values.resources }}
          securityContext: {{ include "tidewater.confined" . }}
          volumeMounts:
            - { name: own-config, mountPath: /etc/tidewater, readOnly: true }
            - { name: data, mountPath: /data }
        - {{- include "tidewater.copier" (list . "always") | nindent 10 }}
      volumes:
        - {{- include "tidewater.configVolume" (list . $file.machines) | nindent 10 }}
        - { name: own-config, emptyDir: { medium: Memory } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ .Values.storage.size | quote }} } }
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ .Release.Name | quote }}, labels: {{ $labels }} }
spec:
  maxUnavailable: 1
  selector: { matchLabels: {{ $labels }} }
