# 4571: A manifest that Kubernetes refuses over the old one

> **Superseded** by [4861](4861-a-chart-without-a-number-of-pods.md). A Helm chart replaced the manifest.

The manifest has no `replicas`, so that applying it again removes no pod. But applied over that of 0.4.0 it scaled to one pod, unless the user had read the changelog ([4321](4321-manifests-and-snapshot-folders.md)).
That entry said that no manifest can avoid it. It is true that none can keep the number, but one can be refused as a whole.

| Option | Verdict |
|---|---|
| The admission policy in the same file | It needs an administrator, takes effect a moment later, and `kubectl` goes on after an error. |
| Another field manager | It needs other flags, and the trap is the usual command. |
| A file for the first installation, and one without an immutable field for later | Two copies to keep alike, and the second makes a cluster that cannot start. |
| Another name for the StatefulSet | It leaves the old pods alone, but adds a stray one to their service. |
| **A selector that differs, and selects the same pods** | A selector is immutable, so every kind of update fails, and needs no rights. |

On an API server of Kubernetes 1.34.3, without pods and without the guard:

| applied | from 6 | from 3 |
|---|--:|--:|
| the last manifest over that of 0.4.0 | **1** | |
| this one over that of 0.4.0, by client | refused, 6 | refused, 3 |
| the same by server with `--force-conflicts`, or with `replace` | refused, 6 | refused, 3 |
| after `set-last-applied`, and without the extra line | 6 | 3 |
| this one again | 6 | |
| that of 0.4.0 over this one | refused, 6 | |

Whoever removes the line without the first step, or deletes the StatefulSet and applies the file, still gets one pod. The comment on that line says so, and the guard refuses the former.
