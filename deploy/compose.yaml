# Three nodes, at 127.0.0.1:9092 for this machine and at node-1:9092 for other containers. Nobody is
# asked to log in, so the ports are published only on loopback. See docs/containers.md.
# The first time, found the cluster: docker compose exec node-1 hawser init --config /node.toml
name: hawser

x-node: &node
  image: hawser:0.1.0
  restart: unless-stopped
  stop_grace_period: 30s
  configs: [node.toml]

services:
  node-1:
    <<: *node
    volumes: [data-1:/data]
    ports: ["127.0.0.1:9092:9095", "127.0.0.1:9094:9094"]
    command: >-
      node --config /node.toml --set id=1 --set advertise.kafka=node-1:9092
      --set listeners.host.advertise=127.0.0.1:9092
  node-2:
    <<: *node
    volumes: [data-2:/data]
    ports: ["127.0.0.1:9192:9095", "127.0.0.1:9194:9094"]
    command: >-
      node --config /node.toml --set id=2 --set advertise.kafka=node-2:9092
      --set listeners.host.advertise=127.0.0.1:9192
  node-3:
    <<: *node
    volumes: [data-3:/data]
    ports: ["127.0.0.1:9292:9095", "127.0.0.1:9294:9094"]
    command: >-
      node --config /node.toml --set id=3 --set advertise.kafka=node-3:9092
      --set listeners.host.advertise=127.0.0.1:9292

volumes: { data-1: {}, data-2: {}, data-3: {} }

configs:
  node.toml:
    content: |
      cluster = "compose"
      roles = ["broker", "controller"]
      disks = ["/data"]
      controllers = ["1@node-1:9093", "2@node-2:9093", "3@node-3:9093"]
      listen = { kafka = "0.0.0.0:9092", peer = "0.0.0.0:9093", http = "0.0.0.0:9094" }
      listeners.host.listen = "0.0.0.0:9095"
      security.allow_unauthenticated = true
