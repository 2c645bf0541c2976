# A confirmed outage deleted records that were young by their timestamps, if their stamp had lain in the future

Status: fixed, lost data

Fixed. Lost data. A reviewer's doubt about [an earlier fix](made-up-outage-overrules-timestamps.md).

**How it showed.** In a test, a record that was 5 s old expired with a retention of a minute, as soon as an outage of two hours was confirmed.

**Cause.** Such a segment is aged from when its disk first saw it, which was before the outage. But whether the outage had to be left out of the timestamps' hour was decided by its stamp, which was after.

**Fix.** Both go by the earlier time.

**Cost.** None.

**Tests.** `an_outage_does_not_overrule_the_dates_in_a_segment_whose_stamp_lay_in_the_future` fails without the fix.

**Review.** Read, and its test was run. The earlier time can only lengthen a record's life here, and nothing was found.
