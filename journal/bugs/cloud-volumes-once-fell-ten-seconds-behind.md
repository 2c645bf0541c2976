# The fleet on cloud volumes once fell ten seconds behind

Status: open

One run of `hawser-bench card cloud` at `5881dab0` had a p99 of 10.6 s. Its host stole 6.7% of the CPU. It is not traced, and no test shows it.

The commits' spacing and the pacer had just been changed. But the next run, at `daeca043`, had a p99 of 36 ms, and [six runs on separate machines](../the-number.md#again-on-three-sets-of-machines) at 180,000 a second stayed under 720.
