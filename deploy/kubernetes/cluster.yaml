# The nodes of a cluster. docs/kubernetes.md says how to use this, and what has been tested.

apiVersion: v1
kind: Service
metadata:
  name: embedps
spec:
  clusterIP: None
  # No node is ready before `init`, and `init` needs their names. Later, a node catches up by its name.
  publishNotReadyAddresses: true
  selector: {app: embedps}
  ports:
    - {name: embedps, port: 7400}
    - {name: http, port: 7480}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: embedps
  labels: {app: embedps}
spec:
  serviceName: embedps
  # Do not add `replicas`; `kubectl scale` sets it. A number here would remove the pods above it whenever this file
  # is applied, all at once and in spite of the disruption budget. They may hold every replica of a shard.
  # The default would wait for the first pod to be ready, which it cannot be without the others.
  podManagementPolicy: Parallel
  # With that policy a rolling update may stop a second pod while one is down, and ignores the disruption budget.
  # So pods are replaced by evicting them: see the docs.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: embedps}
    # The next line selects the same pods. Since a selector cannot change, it makes Kubernetes refuse this file over the
    # one of release 0.4.0 or earlier, whose `replicas` would otherwise fall to 1. Do not delete the StatefulSet then.
    # Run `kubectl apply set-last-applied -f` on this file first, and only then remove the line from your copy.
    matchExpressions: [{key: app, operator: Exists}]
  template:
    metadata:
      labels: {app: embedps}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7480"}
    spec:
      automountServiceAccountToken: false
      # With memory durability a stopping node writes all its rows to its volume. Being killed first counts as a crash.
      terminationGracePeriodSeconds: 900
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          # Two nodes on one machine could hold a majority of a shard.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: embedps}
      topologySpreadConstraints:
        # DoNotSchedule would rule out every machine that has no zone label.
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: embedps}
      containers:
        - name: embedps
          image: embedps:0.4.0
          args:
            - serve
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7480
            # The pod's name, which outlives its IP address.
            - --advertise=$(POD).$(DOMAIN):7400
            - --join=embedps-0.$(DOMAIN):7400,embedps-1.$(DOMAIN):7400,embedps-2.$(DOMAIN):7400
            - --zone=$(ZONE)
            - --data=/data/embedps
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: DOMAIN, value: "embedps.$(NAMESPACE).svc"}
            # Kubernetes 1.35 and later copy this label from the machine to the pod. Before that it is empty.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: EMBEDPS_TOKEN
              valueFrom: {secretKeyRef: {name: embedps, key: token}}
            # For `kubectl exec embedps-0 -- embedps status`.
            - {name: EMBEDPS_ADDRESS, value: "embedps.$(NAMESPACE).svc:7400"}
            - {name: EMBEDPS_LOG_JSON, value: "1"}
          ports:
            - {name: embedps, containerPort: 7400}
            - {name: http, containerPort: 7480}
          resources:
            requests: {cpu: "4", memory: 16Gi}
            # The node reads this limit, and refuses pushes before it gets there. There is none on CPU, because
            # throttling freezes a node many times a second.
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # A node checks its whole log before it answers.
          startupProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 10
            timeoutSeconds: 3
            failureThreshold: 6
          # Ready means that all its replicas have caught up. The disruption budget waits for that.
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 2
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: mark, mountPath: /dev/shm}
            - {name: scratch, mountPath: /tmp}
      volumes:
        # A restore or an import that runs in this pod downloads its files from S3 into this.
        - name: scratch
          emptyDir: {}
        # Holds the mark that proves the disk current. It outlives a crash of the container, and dies with the
        # pod, whose successor asks its peers instead. Never use a hostPath: a mark left on a machine where the
        # pod once ran could vouch for an old snapshot of the volume.
        - name: mark
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 64Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: embedps
spec:
  # Any two nodes may be a shard's majority.
  maxUnavailable: 1
  # A pod that is not ready may still be the only vote that some shard lacks.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app: embedps}
