{{- $name := .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}-setup
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}-setup
rules:
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ $name }}], verbs: [get, patch]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [{{ $name }}], verbs: [get]}
  # Kubernetes cannot limit these three to certain names.
  - {apiGroups: [""], resources: [secrets], verbs: [create]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}-setup
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-setup}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}-setup, namespace: {{ .Release.Namespace }}}
---
# This is no hook, since `helm install --wait` runs those only once the pods are ready, which they are only after `init`.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "embedps.job" . }}
  labels: {app: {{ $name }}-setup}
spec:
  backoffLimit: 10
  template:
    metadata:
      labels: {app: {{ $name }}-setup}
    spec:
      {{- include "embedps.pod" . | nindent 6 }}
      serviceAccountName: {{ $name }}-setup
      restartPolicy: OnFailure
      containers:
        - name: setup
          {{- include "embedps.container" . | nindent 10 }}
          command:
            - bash
            - -c
            - |
              {{- .Files.Get "files/setup.sh" | nindent 14 }}
            - setup
            - --shards={{ int .Values.init.shards }}
            - --replicas={{ int .Values.init.replicas }}
            - --durability={{ .Values.init.durability }}
            - {{ printf "--grace=%s" .Values.init.grace | quote }}
          env:
            - {name: NAME, value: {{ $name }}}
            - {name: NAMESPACE, value: {{ quote .Release.Namespace }}}
            - {name: NODES, value: "{{ int .Values.nodes }}"}
            - {name: JOB, value: {{ include "embedps.job" . }}}
            {{- include "embedps.env" . | nindent 12 }}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 1Gi}
          volumeMounts:
            {{- include "embedps.mounts" . | nindent 12 }}
      volumes:
        {{- include "embedps.volumes" . | nindent 8 }}
