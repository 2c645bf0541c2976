image:
  repository: hawser
  # The chart's appVersion if it is empty.
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# Every node is a broker, and the first three are controllers too. Before you lower this, run
# `hawser drain` and `hawser remove-broker` for each node that will go.
nodes: 3

# A Secret with the keys admin.password and node.secret.
secret: hawser

# Kubernetes lets none of these change once the chart is installed.
storage:
  # How many volumes each node gets, and the size of each.
  disks: 1
  size: 100Gi
  # The cluster's default if it is empty.
  className: ""

resources:
  requests: { cpu: "2", memory: 4Gi }

# No two nodes are put where this label has the same value.
spreadOver: kubernetes.io/hostname

# Nodes are spread evenly over zones, and each takes its zone as its rack. Kubernetes tells a pod its
# zone from 1.35 on. Before that, list each node's zone here, from node 0 on.
racks: []

tls:
  # A Secret with tls.crt, tls.key and ca.crt, as cert-manager makes them. It must name RELEASE.NAMESPACE.svc
  # and *.RELEASE-nodes.NAMESPACE.svc. If this is empty, the chart makes RELEASE-tls, good for ten years.
  secret: ""
  # Whether port 9092 and the nodes' own traffic are encrypted too. If not, clients get TLS on 9096.
  # To change this, stop all nodes.
  everywhere: false

# A listener with TLS and SCRAM-SHA-512, for clients outside Kubernetes.
outside:
  # A name that leads to the machines' node ports. There is no such listener if it is empty.
  host: ""
  # Node N gets the node port firstPort + N.
  firstPort: 30000
  # A Secret with the keys tls.crt and tls.key, for that name.
  tlsSecret: ""

# For the Prometheus Operator.
podMonitor:
  # A Secret with the username and password of a user who may describe the cluster. There is no
  # PodMonitor if it is empty.
  secret: ""
  labels: {}

# An existing one, such as one that may use the object store.
serviceAccountName: ""
# These go into each pod as they are.
env: []
envFrom: []
nodeSelector: {}
tolerations: []
priorityClassName: ""
podLabels: {}
podAnnotations: {}
# Further volumes, such as a Secret that a setting names, and where they are mounted.
volumes: []
volumeMounts: []

# More settings for every node, each as KEY=VALUE, such as topic.retention.ms=86400000.
settings: []
