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

{{/*
The cluster file, with the secret and the certificates beside it. Takes a list: the root, and the machines whose keys it has.
The authority's key is never mounted.
*/}}
{{- define "tidewater.configVolume" -}}
{{- $root := first . }}
{{- $file := include "tidewater.file" $root | fromJson -}}
name: config
projected:
  defaultMode: 0440
  sources:
    - configMap: { name: {{ $root.Release.Name | quote }} }
    - secret:
        name: {{ include "tidewater.secretName" $root }}
        items:
          - { key: {{ base $file.secret_file | quote }}, path: {{ $file.secret_file | quote }} }
          - { key: authority.pem, path: "{{ $file.certificates }}/authority.pem" }
          {{- range last . }}
          - { key: machine-{{ .name }}.pem, path: "{{ $file.certificates }}/machine-{{ .name }}.pem" }
          - { key: machine-{{ .name }}.key, path: "{{ $file.certificates }}/machine-{{ .name }}.key" }
          {{- end }}
{{- end }}

{{- define "tidewater.podIndex" -}}
{ name: POD_INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
{{- end }}

{{/*
A container that copies one machine's files for its node. Takes a list: the root, and `once` or `always`.
The pods share one template, so their volume has every key. A `subPathExpr` could pick one, but would never show a renewal.
*/}}
{{- define "tidewater.copier" -}}
{{- $file := include "tidewater.file" (first .) | fromJson -}}
name: copy-{{ last . }}
image: {{ include "tidewater.image" (first .) }}
command: [sh, -c, {{ (first .).Files.Get "copy-files.sh" | toJson }}, copy-files]
args:
  - {{ last . }}
  - cluster.toml
  - {{ $file.secret_file | quote }}
  - "{{ $file.certificates }}/authority.pem"
  - "{{ $file.certificates }}/machine-m$(POD_INDEX).key"
  - "{{ $file.certificates }}/machine-m$(POD_INDEX).pem"
env: [{{ include "tidewater.podIndex" . }}]
resources: { limits: { cpu: 100m, memory: 32Mi } }
securityContext: {{ include "tidewater.confined" . }}
volumeMounts:
  - { name: config, mountPath: /source, readOnly: true }
  - { name: own-config, mountPath: /etc/tidewater }
{{- end }}
