{{- $name := .Release.Name }}
{{- with .Values.backup }}
{{- if .location }}
{{- if and (hasPrefix "/" .location) (not .claim) }}
{{- fail "a `backup.location` on a disk needs a `backup.claim`" }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-backup
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: {{ $name }}-backup}
  template:
    metadata:
      labels: {app: {{ $name }}-backup}
      annotations: {{ include "embedps.scrape" 7480 }}
    spec:
      {{- include "embedps.pod" $ | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: backup
          {{- include "embedps.container" $ | nindent 10 }}
          args:
            - snapshot
            - {{ quote .location }}
            - {{ printf "--every=%s" .every | quote }}
            - --keep={{ int .keep }}
            # With a name, the series stays the same when the two options above change.
            - --series={{ $name }}
            - --http=0.0.0.0:7480
            {{- if .incremental }}
            - --incremental
            {{- end }}
            {{- include "embedps.args" (concat .extraArgs .tables) | indent 12 }}
          env:
            {{- include "embedps.token" (print $name "-train") | nindent 12 }}
            {{- include "embedps.env" $ | nindent 12 }}
          {{- with .envSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          ports:
            - {name: http, containerPort: 7480}
          resources: {{ toJson .resources }}
          volumeMounts:
            {{- include "embedps.mounts" $ | nindent 12 }}
            {{- if .claim }}
            - {name: backups, mountPath: /backups}
            {{- end }}
      volumes:
        {{- include "embedps.volumes" $ | nindent 8 }}
        {{- with .claim }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ quote . }}}}
        {{- end }}
{{- end }}
{{- end }}
