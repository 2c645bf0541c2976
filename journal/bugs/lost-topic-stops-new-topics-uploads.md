# If every tiered topic loses all its objects, no new topic uploads

Open.

**Found by.** A tester of the fixes to tiering.

**How it shows.** The only tiered topic loses its one upload. A new topic uploads nothing until DeleteRecords gives the lost records up, as the status advises.

**Cause.** That looks like a wrong store that all brokers were given together.

**Design, not tried.** The disks note whether `tiering.url` has ever changed. If it has not, the roll call is proof enough.

**Test.** `the_loss_of_all_objects_of_the_only_topic_stops_no_other_topics_uploads` is expected to fail.
