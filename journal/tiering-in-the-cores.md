# Tiered storage: one pointer in the metadata, and a log that starts on its disk

Date: 2027-01-08. Status: current. [The objects](tiered-objects.md) have an entry of their own, with the benchmark.

## The problem

A week of the fleet's records is 18 TB on each broker. At 1 GB/s a rebuild takes five hours, however well it is tuned. Only copying less helps.

## Options

These were compared by reasoning. Only the chosen ones were built.

| question | chosen | not chosen |
|---|---|---|
| Where is the list of objects? | In the store. The metadata has one pointer for each partition, which its leader replaces by compare-and-swap within its epoch | In the metadata: a million entries a week for each broker. In an internal topic: a second log to fail over and restore, which may be less durable than the data |
| What is a replica's start? | Its disk's. Jumps, gaps, backfill and recovery are unchanged, and only clients' requests know of the earlier start | A gap that needs no filling: each user of gaps would need the exception |
| Who decides the local start? | The controller, which raises it to the uploaded end when it adds a replica. It is a permission: old replicas keep their copies until local retention ends, or a replica without them leads | Each replica: turning tiering off would then not know what the disks still have |
| Which records are uploaded? | Those below the last stable offset, so each object lists all its aborted transactions, and memory drops them | All committed ones: a read would need later objects, and the disk |
| Producer state | A follower gets it from its leader, as before. An old retry is found among the objects' batch headers | A snapshot in each object: 80 bytes for each producer at each upload, and a move that waits for the store |

An upload costs one metadata record, and raising the local start at most one more. An untiered partition has one null pointer in the metadata and one
in each log. At most eight objects of 32 MiB are on their way from one broker.

A slow partition uploads by age. Each object under 1 MiB lengthens its least wait by a quarter, from a second up to an hour, and each larger one shortens it by a step.
A new leader starts again at a second, which costs at most 37 small objects.

An upload raises the partition's known committed position, so a replica that lacks uploaded records leads only after an unclean election. The store then stands
for all before the skip, so even the loss of every replica keeps the uploaded history.

## Wrong guesses

| guess | what showed it | now |
|---|---|---|
| What a new leader commits is not uploaded yet | Seed 900000000000290: its high watermark began below the uploaded end, bytes counted twice, and records expired early | It counts only from the uploaded end on |
| A disk's search by time covers its range or fails | Seed 1900000000000111: it passes over what is trimmed meanwhile | The search is repeated in the store |
| If restored controllers and the store both know of no upload, the disk's start was a deletion | Reading: the store may be the wrong one, and the only copies would be swept later | The log start offset is saved with the producer state, and only that is proposed again |
| A later manifest may be taken up whenever the committed one is missing | Every node was restored from an older image: the store's later start deleted new writes | Only a disk that is ahead of the metadata takes one up, and none beyond its log. Otherwise uploads wait until DeleteRecords gives up the missing records |
| One large object may reset the least wait | A story: 45 objects in 400 s | Under 35 |
| An object is as old as its greatest stamp | [Three seeds](bugs/tiered-seeds-after-lost-metadata.md): after the cluster time went back, it stayed in the future | Its last batch's stamp counts |

## Known hazards, and their stories

The stories are in `testing/sim/tests/stories/tiers/`. One seed in six also runs a tiered cluster over a faulty store, and those from 900000000000000 run nothing else.

| what has gone wrong elsewhere | story |
|---|---|
| A new leader counts bytes twice | `a_new_leader_counts_no_byte_twice` |
| Failed uploads count toward the size | `failed_uploads_count_for_nothing` |
| A restart makes the local start the log's; the list is less durable than the data | `a_blackout_at_any_step_of_an_upload_loses_nothing_and_keeps_both_starts` |
| Listed objects are deleted, or a deletion half succeeds | `a_new_leader_of_an_idle_partition_finishes_a_deletion_that_half_succeeded` |
| Successive leaders upload overlapping ranges | `what_a_deposed_leader_uploads_late_is_never_listed_and_goes_with_its_offsets` |
| After an unclean election the store has another history | `an_unclean_election_keeps_what_is_uploaded_and_shows_no_other_history_at_its_offsets` |
| Records come from one tier, and aborts from the other | `transactions_that_span_objects_and_tiers_show_only_what_was_committed` |
| A new replica lacks the producer state | `a_move_copies_only_what_is_not_uploaded_and_its_new_leader_knows_an_old_retry` |
| Local expiry goes on without uploads; the lag goes unreported | `without_its_store_a_broker_reports_the_lag_and_refuses_writes_sooner_than_drop_a_record` |
| A search by time stops early; one by epoch ignores the store | `every_answer_is_that_of_an_untiered_twin` |
| Remote reads break limits, or hold up others | `a_slow_store_serves_every_partition_within_the_limits_and_holds_up_nothing_else` |
| A future timestamp pins records | `a_timestamp_in_the_future_keeps_a_record_in_neither_tier_for_more_than_an_hour` |
| Uploads fail once all has expired | `uploads_go_on_after_every_object_has_expired` |
