{{- if include "tidewater.begins" . }}
{{- $labels := include "tidewater.labels" (list . "init") }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "tidewater.initJob" . }}
  labels: {{ $labels }}
  # It is no hook, since `--wait` runs those only once the pods are ready. It stays as the record that it has run.
  annotations: { helm.sh/resource-policy: keep }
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
          args: [init, --unattended, --config=/etc/tidewater/cluster.toml]
          securityContext: {{ include "tidewater.confined" . }}
          volumeMounts:
            - { name: config, mountPath: /etc/tidewater, readOnly: true }
      volumes:
        - {{- include "tidewater.configVolume" (list . list) | nindent 10 }}
{{- end }}
