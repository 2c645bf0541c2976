# Copies are slow on a fast device that several brokers share

Status: fixed, other

**Fixed in the model only. The move below has not been run again on a real device, so it may still be slow there.**

It lost nothing. Six brokers shared a device that wrote 1.7 GB/s, and a move of 4.5 GB did not end in 20 s.

**Cause.** [Traces](../what-limits-a-copy.md) showed the governor taking slight delays and passing stalls for the device's limit. That is cured in the model, where tests in `storage/pacer/tests.rs` hold it, such as `nor_do_stalls_that_end_by_themselves`.

**What was left.** No gain had been shown on the real device: the one valid move since made 219 MB/s, beside 305 for `5c5b1b09`. On another VM the code before had made 413 and 261, and 472 without any pacing, so a regression is not ruled out.
In one trace the device itself slowed for ten seconds, and delayed live writes by 20 to 50 ms, so the copy gave way.

In the model, the governor took such ten seconds for a limit, and then held the move near 25 of 1,400 MB/s for up to 30 s.

**Fix.** [The new budget](../one-budget.md) pauses the copy, sees that the delay goes on, and undoes its cut. In the model the move is then at 1,221 of 1,440 MB/s two seconds after the device has recovered, on average over twelve seeds, and at 200 in the worst.

**Test.** `a_move_goes_on_while_its_device_is_slow_and_is_fast_again_within_seconds`, whose last part the governor failed.
