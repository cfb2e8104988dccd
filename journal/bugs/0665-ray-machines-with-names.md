# 0665: On Ray, a machine that is known by its host name did not find its data

**How it showed.** `start` took such a machine for an empty one, and under another port formed a new cluster beside its data. And a folder named `2024-01` kept any new cluster from starting.

**Cause.** [600](0600-ray-formed-a-cluster-beside-the-data.md) knew a node's folder by digits and dots in its name.

**Fix.** The name must have a whole IP address, or the folder must hold a node's files.

**Cost.** None.

**Test.** `test_machines_that_ray_knows_by_name_find_their_data_among_other_folders`.

**Attacked.** A further reader read the change, and found nothing.
