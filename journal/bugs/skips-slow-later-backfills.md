# Each skip of offsets makes later backfills of its partition slower

Open. A stall. Found by the check of the promises, and caused by the skip.

**How it showed.** With segments of 16 MiB, a wiped broker's refill grew from 3.5 s to about 10 s over ten skips. On `ab53891` it stayed at 3.5 s. Under mixed faults refills grew from 3 s to 42 s, with a stall of 36 s, and to 65 s on a very busy machine; on `ab53891` none took over 7 s. Each ended unaided, but too late for one scenario of the check.

**Cause.** By reading, backfill walks the ten billion offsets of a skip in windows that are sized for records.

**Fix.** None has been tried yet.

**Tests.** `a_backfill_passes_over_a_skip_in_a_few_requests` is expected to fail.
