{{- define "embedps.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The first three nodes, so that no pod changes with the number of nodes. */}}
{{- define "embedps.seeds" -}}
{{- range $nth := until 3 }}{{ if $nth }},{{ end }}{{ $.Release.Name }}-{{ $nth }}.{{ include "embedps.domain" $ }}:7400{{ end }}
{{- end }}

{{/* What every pod has, for the `restricted` level of the Pod Security Standards. */}}
{{- define "embedps.pod" -}}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "embedps.container" -}}
image: {{ printf "%s:%v" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "embedps.env" -}}
- {name: EMBEDPS_ADDRESS, value: {{ include "embedps.seeds" . | quote }}}
- {name: EMBEDPS_LOG_JSON, value: "1"}
{{- if .Values.tlsSecret }}
- {name: EMBEDPS_TLS_CA, value: /tls/ca.crt}
{{- end }}
{{- end }}

{{/* For a program that serves TLS. */}}
{{- define "embedps.certificate" -}}
{{- if .Values.tlsSecret }}
- {name: EMBEDPS_TLS_CERT, value: /tls/tls.crt}
- {name: EMBEDPS_TLS_KEY, value: /tls/tls.key}
{{- end }}
{{- end }}

{{/* Takes the name of a secret. */}}
{{- define "embedps.token" -}}
- name: EMBEDPS_TOKEN
  valueFrom: {secretKeyRef: {name: {{ . }}, key: token}}
{{- end }}

{{/* Files for S3 pass through /tmp. */}}
{{- define "embedps.mounts" -}}
- {name: scratch, mountPath: /tmp}
{{- if .Values.tlsSecret }}
- {name: tls, mountPath: /tls, readOnly: true}
{{- end }}
{{- end }}

{{/* For a client. With the nodes' key it could pose as a node, so it gets only the authority. */}}
{{- define "embedps.volumes" -}}
- {name: scratch, emptyDir: {}}
{{- with .Values.tlsSecret }}
- {name: tls, secret: {secretName: {{ quote . }}, items: [{key: ca.crt, path: ca.crt}]}}
{{- end }}
{{- end }}

{{/* For a program that serves TLS. */}}
{{- define "embedps.serverVolumes" -}}
- {name: scratch, emptyDir: {}}
{{- with .Values.tlsSecret }}
- {name: tls, secret: {secretName: {{ quote . }}}}
{{- end }}
{{- end }}

{{/* Takes the port of /metrics. */}}
{{- define "embedps.scrape" -}}
{prometheus.io/scrape: "true", prometheus.io/port: "{{ . }}"}
{{- end }}

{{- define "embedps.args" -}}
{{- range . }}
- {{ quote . }}
{{- end }}
{{- end }}

{{/* A job cannot be changed, so each revision has its own. The hash serves tools that render every revision as the first. */}}
{{- define "embedps.job" -}}
{{ .Release.Name }}-setup-{{ .Release.Revision }}-{{ list .Values .Chart.Version | toJson | sha256sum | trunc 6 }}
{{- end }}
