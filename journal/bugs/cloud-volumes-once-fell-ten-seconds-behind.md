# The fleet on cloud volumes once fell ten seconds behind

Status: not fixed

A fault of the test machine, as far as it can be shown. One run of `hawser-bench card cloud` at `5881dab0` had a p99 of 10.6 s, from a backlog in its first minute. Its host stole 6.7% of the CPU.

**Cause.** The row's volumes are in memory, and a new VM's host supplies each page when it is first touched. [A traced first run](../bursts.md#the-cloud-rows-stall-was-untouched-memory) had commits of 55 ms and a p99 of 320, with its volumes under both caps, until files were reused.
After the memory had been touched, the p99 was 17 to 30. The original run has no trace, so its cause is inferred.

Touch a new VM's memory before this row, or discard the first run.
