{{- $name := .Release.Name }}
{{- with .Values.follower }}
{{- if .from }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-follower
spec:
  replicas: 1
  # A second follower of a table ends the first.
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: {{ $name }}-follower}
  template:
    metadata:
      labels: {app: {{ $name }}-follower}
      annotations: {{ include "embedps.scrape" 7480 }}
    spec:
      {{- include "embedps.pod" $ | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: follower
          {{- include "embedps.container" $ | nindent 10 }}
          args:
            - follow
            - {{ printf "--from=%s" .from | quote }}
            - --from-token-file=/source/token
            - --to={{ include "embedps.seeds" $ }}
            - --http=0.0.0.0:7480
            {{- include "embedps.args" .extraArgs | indent 12 }}
          env:
            {{- include "embedps.token" (print $name "-train") | nindent 12 }}
            {{- include "embedps.env" $ | nindent 12 }}
          ports:
            - {name: http, containerPort: 7480}
          resources: {{ toJson .resources }}
          volumeMounts:
            - {name: source, mountPath: /source, readOnly: true}
            {{- include "embedps.mounts" $ | nindent 12 }}
      volumes:
        - name: source
          secret: {secretName: {{ required "`follower.from` needs a `follower.fromSecret`" .fromSecret | quote }}}
        {{- include "embedps.volumes" $ | nindent 8 }}
{{- end }}
{{- end }}
