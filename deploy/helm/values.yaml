# docs/kubernetes.md says how to use this chart.

image:
  # Build it from deploy/Dockerfile, and push it to your own registry.
  repository: embedps
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Each node needs a machine of its own. Before a smaller number takes effect, the last nodes are drained.
nodes: 3

# The options of `embedps init`. They count only when the cluster is formed.
init:
  shards: 24
  replicas: 3
  durability: disk
  # A pod may take minutes to move with its volume. That is better waited for than rebuilt.
  grace: 5m

node:
  # There is no limit on CPU, because throttling freezes a node many times a second.
  cpu: "4"
  # The node reads this limit, and refuses new rows before it gets there.
  memory: 16Gi
  # About four times the node's rows. Kubernetes does not let these two change later.
  storage: 64Gi
  storageClass: ""
  # More options for `embedps serve`.
  extraArgs: []
  nodeSelector: {}
  tolerations: []

# A secret with tls.crt, tls.key and ca.crt turns TLS on everywhere. docs/kubernetes.md lists the names that it must cover.
tlsSecret: ""

backup:
  # A folder in the claim below, such as /backups/hourly, or s3://bucket/prefix. Without one there are no backups.
  location: ""
  every: 1h
  keep: 24
  # Whether most backups hold only what has changed.
  incremental: true
  # The default is all tables.
  tables: []
  # An existing volume claim, which is mounted at /backups.
  claim: ""
  # An existing secret with variables such as AWS_ACCESS_KEY_ID.
  envSecret: ""
  # More options for `embedps snapshot`.
  extraArgs: []
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 2Gi}

# Keeps this cluster's tables level with those of another.
follower:
  # Any of the other cluster's nodes, separated by commas. Without them there is no follower.
  from: ""
  # An existing secret with a read token for that cluster, under the key `token`.
  fromSecret: ""
  # Names of tables, or more options for `embedps follow`, such as --prefix=rank.
  extraArgs: []
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 2Gi}

gateway:
  replicas: 0
  # More options for `embedps gateway`.
  extraArgs: []
  resources:
    requests: {cpu: "2", memory: 512Mi}
    limits: {memory: 2Gi}

# PodMonitors and the alerts, for the Prometheus Operator. The pods also have the usual annotations for scraping.
monitoring:
  enabled: false
  # Those by which your Prometheus selects its monitors and rules.
  labels: {}
