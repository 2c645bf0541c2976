# The console took what it could not see, or had no room for, as absent

Status: fixed, wrong answer

Fixed. Found by a tester with a browser (C4 to C9).

| how it showed | cause | fix |
|---|---|---|
| No lag for a group whose records had expired unread, where `group describe` said 90 | Two rules for lag | Kafka's rule everywhere, and the console says how much has expired |
| "There is no such group" during an outage | A group without a coordinator is in no broker's answer | While `__consumer_offsets` has unavailable partitions, or a broker is silent, it says that groups may be missing |
| The same while a new coordinator loaded | Its answer passed for whole | Each answer names the partitions of `__consumer_offsets` that it lacks, and the console says if one is in none. So does the Overview |
| Paging skipped large records, and stood still in a compacted topic | A page was one fetch, and Previous went back 20 offsets | The broker reads until a page is full, forwards or backwards, and names an open transaction |
| An offline partition was only "under-replicated" | A topic's summary had one count | It has three |
| 16 of 20 headers, without a word | | "and 4 more" |
| Blank tables when the node died | Any failure dropped the last answer | It stays until the node turns out to be alive |
| A cancelled move was logged as "ended" | One event for both | "cancelled", if just the original replicas are left |
| A partition that does not exist had no leader, `#/group/100%` threw, and a filter that matched nothing said that there was no traffic | | Each says what is so |

**Cost.** `hawser_group_lag_records` no longer falls when retention passes an abandoned group. A page may read for 0.7 s. Five fields in status queries, which nodes of level 4 do without.

**Tests.** `crates/hawser/tests/processes/watching/absences.rs`, and `lag_counts_records_that_expired_unread_and_reports_unmeasured_partitions`.
