# `hawser node --check` passed values so large that the node panicked

Status: fixed, other

Fixed. A crash on bad input. Found by a tester of the operator's tools.

**How it showed.** With `storage.sort_delay` at billions of years, or `controller.snapshot_bytes` at 2^63 - 1, the check passed and the node then panicked.

**Cause.** Only some times had an upper bound, and the others overflowed when they were multiplied or added to a clock. A controller allocates `snapshot_bytes` of zeros to reserve its space.

**Fix.** No time may exceed 100 years, which the parser checks for every setting. `controller.snapshot_bytes` may be 256 MiB at most.
A node was then started with each time at 100 years, and with each size and count at 2^32 - 1 and 2^64 - 1. It refused the value or ran.

**Cost.** A file with a larger value must be corrected before the node starts. The error names the setting and its bound.

**Tests.** `a_value_that_is_too_large_to_compute_with_is_refused` fails without the fix.

**Review.** A real node was given 83 large values, one at a time: times of 100 and 101 years, and sizes up to 2^63 - 1. It refused each, or served a write and a group's read.
