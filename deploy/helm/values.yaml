image:
  repository: hawser
  # The chart's appVersion if it is empty.
  tag: ""

# Every node is a broker, and the first three are controllers too. Before you lower this, run
# `hawser drain` and `hawser remove-broker` for each node that will go.
nodes: 3

# A Secret with the keys admin.password and node.secret.
secret: hawser

storage:
  size: 100Gi
  # The cluster's default if it is empty.
  className: ""

resources:
  requests: { cpu: "2", memory: 4Gi }

# No two nodes are put where this label has the same value.
spreadOver: kubernetes.io/hostname

# A listener with TLS and SCRAM-SHA-512, for clients outside Kubernetes.
outside:
  # A name that leads to the machines' node ports. There is no such listener if it is empty.
  host: ""
  # Node N gets the node port firstPort + N.
  firstPort: 30000
  # A Secret with the keys tls.crt and tls.key, for that name.
  tlsSecret: ""

# More settings for every node, each as KEY=VALUE, such as topic.retention.ms=86400000.
settings: []
