{{- $file := include "tidewater.file" . | fromJson }}
{{- $labels := include "tidewater.labels" (list . "node") }}
apiVersion: v1
kind: Service
metadata: { name: {{ .Release.Name }}-nodes, labels: {{ $labels }} }
spec:
  clusterIP: None
  # A pod becomes ready only by way of its peers.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - { name: links, port: {{ $file.base_port }} }
    - { name: https, port: {{ add1 $file.base_port }} }
---
apiVersion: v1
kind: Service
metadata: { name: {{ .Release.Name | quote }}, labels: {{ $labels }} }
spec:
  selector: {{ $labels }}
  ports:
    - { name: https, port: 443, targetPort: https }
