{{- range $name, $worker := .Values.workers }}
{{- $labels := include "tidewater.labels" (list $ (print "worker-" $name)) }}
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: {{ $.Release.Name }}-worker-{{ $name }}, labels: {{ $labels }} }
spec:
  replicas: {{ dig "replicas" 2 $worker }}
  strategy: { rollingUpdate: { maxUnavailable: 0, maxSurge: 1 } }
  # A worker has no port to probe, and exits if the cluster refuses it.
  minReadySeconds: 10
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      {{- include "tidewater.pod" $ | nindent 6 }}
      # A worker finishes its outside calls before it stops.
      terminationGracePeriodSeconds: 180
      # As process 1, a worker that is blocked in a system call could not kill itself.
      shareProcessNamespace: true
      topologySpreadConstraints:
        - { maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: {{ $labels }} } }
      containers:
        - name: worker
          image: {{ quote $worker.image }}
          {{- with $worker.command }}
          command: {{ toJson . }}
          {{- end }}
          env:
            - { name: TIDEWATER_CLUSTER, value: /etc/tidewater/access.json }
            {{- range $worker.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ default dict $worker.resources | toJson }}
          securityContext: {{ include "tidewater.confined" $ }}
          volumeMounts:
            - { name: config, mountPath: /etc/tidewater, readOnly: true }
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - secret: { name: {{ quote $worker.accessSecret }}, items: [{ key: access.json, path: access.json }] }
              - secret: { name: {{ include "tidewater.secretName" $ }}, items: [{ key: authority.pem, path: authority.pem }] }
{{- end }}
