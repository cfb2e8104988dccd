# Refuses any edit of the StatefulSet that would remove pods, as an old copy of cluster.yaml does. Only
# `kubectl scale` may then shrink the cluster. Applying this once takes the rights of a cluster's administrator.

apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: embedps-keeps-its-nodes
spec:
  matchConstraints:
    objectSelector:
      matchLabels: {app: embedps}
    resourceRules:
      - {apiGroups: [apps], apiVersions: [v1], operations: [UPDATE], resources: [statefulsets]}
  validations:
    - expression: object.spec.replicas >= oldObject.spec.replicas
      message: >-
        this would remove embedps nodes that may hold the only replicas of some rows. Leave `replicas` out of the
        manifest, and run `kubectl apply set-last-applied -f` on it. To shrink, drain a node and use `kubectl scale`
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: embedps-keeps-its-nodes
spec:
  policyName: embedps-keeps-its-nodes
  validationActions: [Deny]
