# Three nodes for clients on this machine, at 127.0.0.1:9092. Nobody is asked to log in, so the
# ports are published only on loopback. See docs/containers.md.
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
    ports: ["127.0.0.1:9092:9092", "127.0.0.1:9094:9094"]
    command: >-
      node --config /node.toml --set id=1 --set advertise.kafka=127.0.0.1:9092
      --set listen.kafka=0.0.0.0:9092 --set listen.http=0.0.0.0:9094
  node-2:
    <<: *node
    volumes: [data-2:/data]
    ports: ["127.0.0.1:9192:9192", "127.0.0.1:9194:9194"]
    command: >-
      node --config /node.toml --set id=2 --set advertise.kafka=127.0.0.1:9192
      --set listen.kafka=0.0.0.0:9192 --set listen.http=0.0.0.0:9194
  node-3:
    <<: *node
    volumes: [data-3:/data]
    ports: ["127.0.0.1:9292:9292", "127.0.0.1:9294:9294"]
    command: >-
      node --config /node.toml --set id=3 --set advertise.kafka=127.0.0.1:9292
      --set listen.kafka=0.0.0.0:9292 --set listen.http=0.0.0.0:9294

volumes: { data-1: {}, data-2: {}, data-3: {} }

configs:
  node.toml:
    content: |
      cluster = "compose"
      roles = ["broker", "controller"]
      disks = ["/data"]
      controllers = ["1@node-1:9093", "2@node-2:9093", "3@node-3:9093"]
      listen.peer = "0.0.0.0:9093"
      security.allow_unauthenticated = true
