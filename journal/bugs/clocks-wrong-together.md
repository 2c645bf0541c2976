# Clocks that were wrong together deleted fresh records

Status: fixed, lost data

Fixed. Lost data. The review's K8 and R17, and controller 10.

**How it showed.** Every clock leapt four minutes as the active controller restarted, and records with a retention of 180 s were gone after 7 s. Records that were
written while the clocks had fallen back after an outage went as soon as the clocks were right. A leap ten hours after an outage made expiry hours early.

**Cause.** The cluster time moved toward the wall clocks: at a takeover, after a pause, and by a correction that doubled each hour.

**Fix.** It [counts uptime](../uptime.md) and is never corrected. A record expires only when its append is old by that count, and its timestamp by the date.

**Cost.** Back-dated records are kept longer than in Kafka. An outage delays expiry by its length, unless `hawser trust-clocks` adds it, which needs level 3. Idle
controllers write once a second. Heartbeats, their answers and the note of the time gain fields of level 3. No broker's file changes.

**Tests.** `a_leap_of_all_clocks_as_the_controller_changes_deletes_nothing`, `a_confirmed_outage_ages_what_was_written_before_it_and_nothing_else`,
`a_record_that_is_dated_long_ago_is_kept_for_its_whole_retention` and `after_an_outage_new_records_bear_the_date_and_expire_on_time` fail on the old code.
`no_leap_moves_the_cluster_time_at_any_level_however_soon_after_an_outage` stands for the review's patch, with no allowance. The simulator sets any
number of clocks wrong, allows no early expiry, and ends each run by seeing that what is due goes.

**Review.** Every user of stamps was read. Stories found that [a made-up outage](made-up-outage-overrules-timestamps.md) deleted young records, and the
notes exposed [a needless handover](handover-to-a-slow-majority.md). Mixed builds were only read.
