# Bugs that were found by reading, and have not been reproduced

Listed. None has a test yet. Each gets a file of its own once it has been reproduced, or shown to be no bug.

| the review's | what may happen |
|---|---|
| R2 | A backfill of unsorted history on a slow disk is very slow |
| R19 | Creating tens of thousands of partitions, or changing many configs, holds up other writes for seconds |
| R19 | Creating tens of thousands of partitions, changing many configs, or a flood of empty batches holds up other writes for seconds. A creation is still one step: 45,000 partitions on three brokers took 0.2 s of the controller's processor time and 0.3 s of each broker's, and `controller.max_replicas_per_broker` allows little more |
| R21 | Metadata for all topics and DescribeAcls take the broker's thread, and the node's budgets are shared by connection and not by user |

Those who wrote or attacked the fixes since have named these, which have no test either:

- A cut-off broker keeps a revoked user's rights for about 10 s.
- The story `every_disk_crawls` fails with about one `SIM_SEED` in twenty ([overload.md](../overload.md)). CI runs it with one that passes.
