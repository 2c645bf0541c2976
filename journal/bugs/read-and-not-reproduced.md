# Bugs that were found by reading, and have not been reproduced

Listed. None has a test yet. Each gets a file of its own once it has been reproduced, or shown to be no bug.

| the review's | what may happen |
|---|---|
| R2 | A backfill of unsorted history on a slow disk is very slow |
| R19 | Creating tens of thousands of partitions, or changing many configs, holds up other writes for seconds. A creation is still one step: 45,000 partitions on three brokers took 0.2 s of the controller's processor time and 0.3 s of each broker's, and `controller.max_replicas_per_broker` allows little more |
| R21 | Metadata for all topics and DescribeAcls take the broker's thread. Fetch sessions and turns at decoding have no share for each user |

Those who wrote or attacked the fixes since have named these, which have no test either:

- [Late metadata of a lost history](late-metadata-of-a-lost-history.md) is still applied if that history's term is the higher one.
- A cut-off broker keeps a revoked user's rights for about 10 s.
- Several users or addresses together can take the whole budget for requests, and the connections of one can delay each other's large requests.
- A Produce of several batches that is over `clients.max_request_bytes` closes its connection, and so does one request with 60,000 ACLs or users.
- A partition refuses writes while its only running holder is cut off from the others, if none of those can be shown to have its last committed batch.
- `a_disk_that_hangs_among_slow_ones_is_found` fails with 3 of 300 values of `SIM_SEED`, and `every_disk_crawls` with 1: the time that journal reservations take slows the detection. CI runs them with a seed that passes.
