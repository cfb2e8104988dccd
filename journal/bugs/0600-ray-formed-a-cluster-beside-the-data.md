# 0600: On Ray, new addresses gave an empty cluster beside the data

**How it showed.** After the machines had got other IP addresses, or with another `port`, `start` succeeded and every row read as new.

**Cause.** It looked only for the folder that is named after each machine's present address.

**Fix.** It lists all nodes' folders on each machine. Before it forms a new cluster, it raises if any is not the own folder of a machine. Name and inode together tell that,
since machines may share a file system, or may have swapped their addresses.

**Cost.** Folders that a failed first start has left under another port must be removed by hand. The error names them.

**Test.** `test_no_empty_cluster_is_formed_beside_the_data`.

**Attacked.** Run with a host name and foreign folders: [665](0665-ray-machines-with-names.md).
