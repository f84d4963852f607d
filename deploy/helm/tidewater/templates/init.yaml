{{- if .Values.init }}
{{- $labels := include "tidewater.labels" (list . "init") }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{ $labels }}
  annotations:
    helm.sh/hook: post-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  # A Job that lingered could begin an empty cluster on some later day, when the volumes are away.
  activeDeadlineSeconds: 900
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      {{- include "tidewater.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          image: {{ include "tidewater.image" . }}
          args: [init, --config=/etc/tidewater/cluster.toml]
          securityContext: {{ include "tidewater.confined" . }}
          volumeMounts:
            - { name: config, mountPath: /etc/tidewater, readOnly: true }
      volumes:
        - {{- include "tidewater.configVolume" . | nindent 10 }}
{{- end }}
