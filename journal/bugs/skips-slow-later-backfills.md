# Each skip of offsets makes later backfills of its partition slower

Open. A stall. Found by the check of the promises, and caused by the skip.

**How it showed.** With segments of 16 MiB, a wiped broker's refill grew from 3.5 s to about 10 s over ten skips. On `ab53891` it stayed at 3.5 s. On a very busy machine one took 65 s. Each ended unaided.

**Cause.** By reading, backfill walks the ten billion offsets of a skip in windows that are sized for records.

**Fix.** None has been tried yet.

**Tests.** None yet.
