# 4861: A Helm chart whose manifests name no number of pods

A smaller number of nodes must never remove one that holds replicas. A StatefulSet deletes the pods above its `replicas` at once, whatever the disruption budget says ([4321](4321-manifests-and-snapshot-folders.md)).

| Option | Verdict |
|---|---|
| `replicas` from the values, and a hook that drains before an upgrade | `--no-hooks` and `helm template` with `kubectl apply` skip the wait. |
| `replicas` as the larger of the value and a `lookup` | A rollback applies a stored manifest, and GitOps tools have no `lookup`. |
| The admission policy of 4321 | It needs an administrator, and shrinking stays manual. |
| A `preStop` that drains | The pod is killed when its grace period ends. |
| **No `replicas`, and a job that drains and then scales** | Chosen. No install, upgrade or rollback removes a pod. It costs a role, and `curl` and `jq` in the image. |

The job is an ordinary one. As a hook it would deadlock `helm install --wait`, which runs hooks once the pods are ready, while no pod is ready before `init`.
It also makes the secrets, because a template's random value changes each time that a GitOps tool renders it. And it evicts the pods of earlier templates, which was a loop in the docs.

Its state is in three annotations of the StatefulSet. Each change of that object tests that the job is still the newest, so a job that an upgrade has overtaken cannot remove nodes which its successor has filled again.
A node remembers that it was drained, so growing again has to undo the drain. The job does that only for the numbers that a job has drained, and leaves an operator's drains alone.

A reader found two holes. The job first asked `status` whether the nodes were empty, and that does not count the catalog's replicas, so it now always drains.
And we had claimed that no way of applying the chart removes a pod. A forced replacement resets the number to one, and so does `kubectl apply` over the manifest of 0.4.0. The volumes stay, and the job adds the pods again.

## Taking over the manifests of 0.4.0

These ran once, with Helm 4.2 on an API server of Kubernetes 1.34, on a running cluster that had been scaled to five pods.

| `helm install --take-ownership` | Result |
|---|---|
| by itself | Helm fails. |
| with `--server-side=false`, or with `--force-conflicts` | The five pods stay, are replaced one by one, and keep their cluster. A later upgrade by the server keeps their number too. |

The chart therefore has the selector of 0.4.0, and the one of [4571](4571-a-manifest-that-is-refused.md) is gone with its manifest.
