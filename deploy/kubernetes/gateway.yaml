# Lookups over gRPC, at embedps-gateway:7500. docs/gateway.md says how to use this.

apiVersion: v1
kind: Service
metadata:
  name: embedps-gateway
spec:
  # A gRPC channel keeps its connections, so it must know all pods to spread its calls: dial
  # dns:///embedps-gateway:7500 with the policy round_robin.
  clusterIP: None
  selector: {app: embedps-gateway}
  ports:
    - {name: grpc, port: 7500}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: embedps-gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: embedps-gateway}
  template:
    metadata:
      labels: {app: embedps-gateway}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7580"}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: embedps:0.4.0
          # Like cluster.yaml, this trusts the pods' network. Otherwise give --tls-cert and --tls-key in place of
          # --insecure, and probe with tcpSocket, since the grpc probe has no TLS.
          args: [gateway, "--listen=0.0.0.0:7500", "--http=0.0.0.0:7580", --insecure]
          env:
            - {name: EMBEDPS_ADDRESS, value: "embedps-0.embedps:7400,embedps-1.embedps:7400,embedps-2.embedps:7400"}
            - name: EMBEDPS_TOKEN
              valueFrom: {secretKeyRef: {name: embedps-read, key: token}}
            - {name: EMBEDPS_LOG_JSON, value: "1"}
          ports:
            - {name: grpc, containerPort: 7500}
            - {name: http, containerPort: 7580}
          resources:
            requests: {cpu: "2", memory: 512Mi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          readinessProbe:
            grpc: {port: 7500}
            periodSeconds: 2
