# Copies are slow on a fast device that several brokers share

Status: open

Open in part. It loses nothing. Six brokers shared a device that wrote 1.7 GB/s, and a move of 4.5 GB did not end in 20 s.

**Cause.** [Traces](../what-limits-a-copy.md) showed the governor taking slight delays and passing stalls for the device's limit. That is cured in the model, where six tests in `storage/pacer/tests.rs` hold it, such as `stalls_that_end_by_themselves_do_not_pass_for_a_limit`.

**What is left.** No gain has been shown on the real device: the one valid move since made 219 MB/s, beside 305 for `5c5b1b09`. On another VM the code before had made 413 and 261, and 472 without any pacing, so a regression is not ruled out.
In one trace the device itself slowed for ten seconds, and delayed live writes by 20 to 50 ms, so the copy gave way.

**Is it a bug?** One of speed only. In the model, such ten seconds leave a move 4 MB/s or more, so it does not stall. But the governor takes them for a limit, and then holds the move near 25 of 1,400 MB/s for up to 30 s.
No promise names a rate. No cure has been tried: the same patience keeps a copy from running into a real limit again and again.

**Tests.** `a_move_goes_on_while_its_device_is_slow_and_is_fast_again_within_a_minute` passes. `it_is_fast_again_within_ten_seconds` is expected to fail.
