{{- $name := .Release.Name }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty .Values.tlsSecret) }}
{{- if lt (int .Values.nodes) (int .Values.init.replicas) }}
{{- fail "`nodes` must be at least `init.replicas`" }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # No node is ready before `init`, and `init` needs their names. Later, a node catches up by its name.
  publishNotReadyAddresses: true
  selector: {app: {{ $name }}}
  ports:
    - {name: embedps, port: 7400}
    - {name: http, port: 7480}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {app: {{ $name }}}
spec:
  serviceName: {{ $name }}
  # There is no `replicas`, since the job in setup.yaml sets it. With a number here, an upgrade or a rollback would
  # remove the pods above it at once, in spite of the disruption budget. They may hold every replica of a shard.
  # The default policy would wait for the first pod to be ready, which it cannot be without the others.
  podManagementPolicy: Parallel
  # With that policy a rolling update may stop a second pod while one is down. So the job evicts the pods instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
      annotations: {{ include "embedps.scrape" 7480 }}
    spec:
      {{- include "embedps.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      # With memory durability a stopping node writes all its rows to its volume. Being killed first counts as a crash.
      terminationGracePeriodSeconds: 900
      nodeSelector: {{ toJson .Values.node.nodeSelector }}
      tolerations: {{ toJson .Values.node.tolerations }}
      affinity:
        podAntiAffinity:
          # Two nodes on one machine could hold a majority of a shard.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: {{ $name }}}
      topologySpreadConstraints:
        # DoNotSchedule would rule out every machine that has no zone label.
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: {{ $name }}}
      containers:
        - name: embedps
          {{- include "embedps.container" . | nindent 10 }}
          args:
            - serve
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7480
            # The pod's name, which outlives its IP address.
            - --advertise=$(POD).{{ include "embedps.domain" . }}:7400
            - --join={{ include "embedps.seeds" . }}
            - --zone=$(ZONE)
            - --data=/data/embedps
            {{- include "embedps.args" .Values.node.extraArgs | indent 12 }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Kubernetes 1.35 and later copy this label from the machine to the pod. Before that it is empty.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- include "embedps.token" $name | nindent 12 }}
            {{- include "embedps.env" . | nindent 12 }}
            {{- include "embedps.certificate" . | indent 12 }}
          ports:
            - {name: embedps, containerPort: 7400}
            - {name: http, containerPort: 7480}
          resources:
            requests: {cpu: {{ quote .Values.node.cpu }}, memory: {{ quote .Values.node.memory }}}
            limits: {memory: {{ quote .Values.node.memory }}}
          # A node checks its whole log before it answers.
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 3
            failureThreshold: 6
          # Ready means that all its replicas have caught up. The disruption budget waits for that.
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 2
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: mark, mountPath: /dev/shm}
            {{- include "embedps.mounts" . | nindent 12 }}
      volumes:
        # Holds the mark that proves the disk current. It outlives a crash of the container, and dies with the
        # pod, whose successor asks its peers instead. Never use a hostPath: a mark left on a machine where the
        # pod once ran could vouch for an old snapshot of the volume.
        - name: mark
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        {{- include "embedps.serverVolumes" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.node.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.node.storage }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  # Any two nodes may be a shard's majority.
  maxUnavailable: 1
  # A pod that is not ready may still be the only vote that some shard lacks.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app: {{ $name }}}
