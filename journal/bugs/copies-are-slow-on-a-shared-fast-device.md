# Copies are slow on a fast device that several brokers share

Open in part. It loses nothing. Six brokers shared a device that wrote 1.7 GB/s, and a move of 4.5 GB did not end in 20 s.

**Cause.** [Traces](../what-limits-a-copy.md) showed the governor taking slight delays and passing stalls for the device's limit. That is cured in the model, where six tests in `storage/pacer/tests.rs` hold it, such as `stalls_that_end_by_themselves_do_not_pass_for_a_limit`.

**What is left.** No gain has been shown on the real device: the one valid move since made 219 MB/s, beside 305 for `5c5b1b09`. On another VM the code before had made 413 and 261, and 472 without any pacing, so a regression is not ruled out.
In one trace the device itself slowed for ten seconds, and delayed live writes by 20 to 50 ms, so the copy gave way. There is no test of that.
