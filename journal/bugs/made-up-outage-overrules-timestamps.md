# `hawser trust-clocks` deleted records that were seconds old by their timestamps and by right clocks

Status: fixed, lost data

Fixed. Lost data. Found by a reviewer of the fix for [wrong clocks](clocks-wrong-together.md).

**How it showed.** Every node's clock was ten days behind, and was set right by a reboot. The status reported an outage of ten days, and advised the command if the
clocks were right. It deleted a record that was 8 s old, with a retention of a day.

**Cause.** A timestamp keeps a record for at most an hour longer than its append does, and the confirmed outage counted toward that hour.

**Fix.** It no longer does. What has no date but those clocks' own, such as an offset or a record with `LogAppendTime`, still ages by whatever the operator confirms.
So the alert and the documents say to confirm only an outage of the length that is shown.

**Cost.** A confirmed outage does not hasten the expiry of a record that is dated in the future, or that follows a gap.

**Tests.** `an_outage_that_only_wrong_clocks_made_up_deletes_no_record_that_is_young_by_its_timestamp` fails without the fix.

**Review.** Read only. It missed [segments whose stamp lay in the future](outage-overrules-a-future-stamps-dates.md).
