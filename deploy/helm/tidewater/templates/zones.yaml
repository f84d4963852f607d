{{/*
A StatefulSet's pods share one template, and several StatefulSets would restart their pods at the same time. So each pod
is kept in its machine's zone by a claim that is made here, under the name that the StatefulSet looks for.
*/}}
{{- range $index, $machine := (include "tidewater.file" . | fromJson).machines }}
{{- with $machine.zone }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $.Release.Name }}-{{ $index }}
  labels: {{ include "tidewater.labels" (list $ "node") }}
  annotations: { helm.sh/resource-policy: keep }
spec:
  accessModes: [ReadWriteOnce]
  resources: { requests: { storage: {{ $.Values.storage.size | quote }} } }
  storageClassName: {{ get $.Values.storage.classOfZone . | required (printf "give storage.classOfZone a storage class for the zone %s" .) | quote }}
{{- end }}
{{- end }}
