# 4321: A manifest without a number of pods, and a snapshot that other programs can read

> **Partly superseded** by [4861](4861-a-chart-without-a-number-of-pods.md). A Helm chart replaced the manifest. The layout of a snapshot's folder remains.

## Applying the manifest again

After `kubectl scale` to 6, applying `cluster.yaml` set `replicas: 3` again. The controller deletes such pods at once, whatever the disruption budget says.
In a cluster grown that way they held every replica of 12 shards of 24.

Leaving `replicas` out looked like the whole fix. On an API server of Kubernetes 1.34.3, from 6 replicas:

| applied | replicas afterwards |
|---|--:|
| the old manifest again | 3 |
| the new manifest again, by client or by server | 6 |
| the new manifest over the old | **1** |
| the same after `kubectl apply set-last-applied` | 6 |
| with the guard: the new over the old, the old over the new, or `kubectl replace` | refused, 6 |

`kubectl apply` deletes a field that the last manifest had, and the default is 1. No manifest can avoid that, hence the upgrade step, and an admission policy that refuses
any edit which lowers the number. `kubectl scale` uses a subresource, and passes. The policy has a file of its own, because it needs an administrator's rights.

## A snapshot's folder

A snapshot of 29,108 rows read as 219,111 in pandas. The counts of IDs that await admission lay in `*.pushes.parquet`. DuckDB counted them too, and Polars failed.

pandas skips names that start with `_`, while a pattern goes by the ending. So those files are now `_rows-*.pushes`. The manifest lists files by name, and a restore knows counts by their
columns, so earlier snapshots need no other code. A subfolder would not have helped with `**`, and listing, pruning and S3 would all have had to learn of it.

The files of rows also differed in their columns, between tables and between an empty file and a full one. They now all have the same, with `table` if there are several.
A table without a lifetime gets zeros for `use` in a file of its own, not empty lists, since release 0.4.0 could not restore those.

Polars refuses a bare folder that has files of two endings, so it needs the pattern, as for an export. Its error says so. Hiding the manifest from it would have meant a new format.
