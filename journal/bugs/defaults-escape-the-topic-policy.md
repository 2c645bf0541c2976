# The cluster's defaults escape the topic policy

Status: open

It takes AlterConfigs on the cluster, which can also change the policy. So it gives no tenant anything, but an operator's slip is not caught. Found by a tester.

**How it shows.** With `controller.policy.retention.min=1h` and `controller.policy.min_isr.min=2`, these are taken, and change every topic that lacks its own value:

    kafka-configs.sh --entity-type brokers --entity-default --alter --add-config log.retention.ms=1000
    kafka-configs.sh --entity-type brokers --entity-default --alter --add-config min.insync.replicas=1

A topic with an empty `cleanup.policy` also passes `retention.max`, and keeps its records for ever, as one that is only compacted does.

**Cause.** `Policy::admit` judges a request about one topic. A change of the defaults names none.

**A cure.** Judge the new defaults as the shape of a topic without configs, against the old ones. No test is written.
