{{- if .Values.monitoring.enabled }}
{{- $name := .Release.Name }}
{{- range $kind, $app := dict "embedps" $name "follow" (print $name "-follower") "gateway" (print $name "-gateway") "backup" (print $name "-backup") }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $app }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app: {{ $app }}}
  podMetricsEndpoints:
    - port: http
      interval: 10s
      {{- if and $.Values.tlsSecret (eq $kind "embedps") }}
      scheme: https
      tlsConfig:
        ca: {secret: {name: {{ quote $.Values.tlsSecret }}, key: ca.crt}}
        serverName: {{ $name }}-0.{{ include "embedps.domain" $ }}
      {{- end }}
      relabelings:
        # The alerts know a job's kind by the beginning of its name.
        - {targetLabel: job, replacement: {{ $kind }}/{{ $.Release.Namespace }}/{{ $name }}}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
---
{{- end }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "files/alerts.yml" | nindent 2 }}
{{- end }}
