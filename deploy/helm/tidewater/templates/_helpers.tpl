{{/* The cluster file as JSON, with the machines of its growth sections among the others. */}}
{{- define "tidewater.file" -}}
{{- $file := required "give --set-file clusterFile=cluster.toml" .Values.clusterFile | fromToml }}
{{- if $file.Error }}{{ fail (print "the cluster file cannot be read: " $file.Error) }}{{ end }}
{{- $machines := required "the cluster file has no machines" $file.machines }}
{{- range $file.growth }}{{ $machines = concat $machines (default list .machines) }}{{ end }}
{{- range $index, $machine := $machines }}
  {{- $host := printf "%s-%d.%s-nodes.%s.svc" $.Release.Name $index $.Release.Name $.Release.Namespace }}
  {{- if not (and (eq $machine.name (printf "m%d" $index)) (hasPrefix $host $machine.host)) }}
    {{- fail (printf "the cluster file has %s at %s, where it needs m%d at %s" $machine.name $machine.host $index $host) }}
  {{- end }}
{{- end }}
{{- merge (dict "machines" $machines) $file (dict "certificates" "cluster.certificates") | toJson }}
{{- end }}

{{- define "tidewater.initJob" -}}
{{ trunc 50 .Release.Name }}-init-{{ (include "tidewater.file" . | fromJson).id | sha256sum | trunc 6 }}
{{- end }}

{{/* Not empty if this installation begins the cluster: its file is from the last hour, and no Job has been made for it. */}}
{{- define "tidewater.begins" -}}
{{- $age := sub (now | unixEpoch) (default 0 (include "tidewater.file" . | fromJson).created_at | int64) }}
{{- if and .Values.init .Release.IsInstall (lt $age 3600) }}
  {{- if not (lookup "batch/v1" "Job" .Release.Namespace (include "tidewater.initJob" .)) }}true{{ end }}
{{- end }}
{{- end }}

{{- define "tidewater.image" -}}
{{ required "give --set image=IMAGE, as built from deploy/Dockerfile" .Values.image | quote }}
{{- end }}

{{- define "tidewater.secretName" -}}
{{ default .Release.Name .Values.secretName | quote }}
{{- end }}

{{/* Takes a list: the root, and the component. */}}
{{- define "tidewater.labels" -}}
{{- $release := (first .).Release.Name -}}
{{ dict "app.kubernetes.io/name" "tidewater" "app.kubernetes.io/instance" $release "app.kubernetes.io/component" (last .) | toJson }}
{{- end }}

{{/* What every pod's spec has. It meets the `restricted` Pod Security Standard. */}}
{{- define "tidewater.pod" -}}
automountServiceAccountToken: false
# Those would define TIDEWATER_ variables for a release with that name.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "tidewater.confined" -}}
{ allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
{{- end }}

{{/* The cluster file, with the secret and the certificates beside it. The authority's key is never mounted. */}}
{{- define "tidewater.configVolume" -}}
{{- $file := include "tidewater.file" . | fromJson -}}
name: config
projected:
  defaultMode: 0440
  sources:
    - configMap: { name: {{ .Release.Name | quote }} }
    - secret:
        name: {{ include "tidewater.secretName" . }}
        items:
          - { key: {{ base $file.secret_file | quote }}, path: {{ $file.secret_file | quote }} }
          - { key: authority.pem, path: "{{ $file.certificates }}/authority.pem" }
          {{- range $file.machines }}
          - { key: machine-{{ .name }}.pem, path: "{{ $file.certificates }}/machine-{{ .name }}.pem" }
          - { key: machine-{{ .name }}.key, path: "{{ $file.certificates }}/machine-{{ .name }}.key" }
          {{- end }}
{{- end }}
