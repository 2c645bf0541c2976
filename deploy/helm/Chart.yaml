apiVersion: v2
name: hawser
description: A message broker that speaks Kafka's protocol and keeps what it acknowledges
version: 0.1.0
appVersion: "0.1.0"
# A node's id is its pod's index, which is a label from this version on.
kubeVersion: ">=1.28.0-0"
