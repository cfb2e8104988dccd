{{- $name := .Release.Name }}
{{- with .Values.gateway }}
{{- if .replicas }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-gateway
spec:
  # A gRPC channel keeps its connections, so it must know all pods to spread its calls: dial
  # dns:///{{ $name }}-gateway:7500 with the policy round_robin.
  clusterIP: None
  selector: {app: {{ $name }}-gateway}
  ports:
    - {name: grpc, port: 7500}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-gateway
spec:
  replicas: {{ int .replicas }}
  selector:
    matchLabels: {app: {{ $name }}-gateway}
  template:
    metadata:
      labels: {app: {{ $name }}-gateway}
      annotations: {{ include "embedps.scrape" 7580 }}
    spec:
      {{- include "embedps.pod" $ | nindent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: gateway
          {{- include "embedps.container" $ | nindent 10 }}
          args:
            - gateway
            - --listen=0.0.0.0:7500
            - --http=0.0.0.0:7580
            {{- if not $.Values.tlsSecret }}
            - --insecure
            {{- end }}
            {{- include "embedps.args" .extraArgs | indent 12 }}
          env:
            {{- include "embedps.token" (print $name "-read") | nindent 12 }}
            {{- include "embedps.env" $ | nindent 12 }}
            {{- include "embedps.certificate" $ | indent 12 }}
          ports:
            - {name: grpc, containerPort: 7500}
            - {name: http, containerPort: 7580}
          resources: {{ toJson .resources }}
          readinessProbe:
            # The probe for gRPC has no TLS.
            {{ ternary "grpc" "tcpSocket" (empty $.Values.tlsSecret) }}: {port: 7500}
            periodSeconds: 2
          volumeMounts:
            {{- include "embedps.mounts" $ | nindent 12 }}
      volumes:
        {{- include "embedps.serverVolumes" $ | nindent 8 }}
{{- end }}
{{- end }}
