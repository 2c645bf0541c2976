# Each skip of offsets made later backfills of its partition slower

Status: fixed, other

Fixed. A stall. Found by the check of the promises, and caused by the skip.

**How it showed.** With segments of 16 MiB, a wiped broker's refill grew from 3.5 s to about 10 s over ten skips. On `ab53891` it stayed at 3.5 s. Under mixed faults refills grew from 3 s to 42 s, with a stall of 36 s, and to 65 s on a very busy machine; on `ab53891` none took over 7 s. Each ended unaided, but too late for one scenario of the check.

**Cause.** Each of a skip's ten batches is longer than a backfill's window, so each cost a request, a segment file and its fsyncs. Their offsets also counted as records, which spoilt the estimates of the next
window and of the bytes that remain.

We first thought that backfill walked the ten billion offsets window by window, and wrote a test for 50 requests. It passed: a read returns the whole batch that its range begins in.

**Fix.** Skipped offsets count toward neither a window nor an estimate, so a skip is fetched with the records around it.

**Cost.** None.

**Tests.** `a_backfill_passes_over_a_skip_in_a_few_requests` allows 7 requests. Before the fix the same story made 17.
The scenario of the check passed afterwards on a seed that had failed. But three of its waits for health still took about 30 s on a busy machine, and two stalled writes for as long. That is not explained, so this may not have been the only cause.

**Review.** A backfill of 40 records took 20 requests with no skip, 21 with one, 23 with five and 25 with ten, in the simulator, with compaction or without. The waits of
30 s were not looked into.
