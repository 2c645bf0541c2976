# The dead letter of a large record stopped its share group

Status: fixed, other

**How it showed.** With every default, a record of 1,048,440 bytes was rejected in a group that copies records into its letters. The letter was never written, and the group stopped a span further on.

**Cause.** A letter's headers took it over the `max.message.bytes` of its topic, which was that of the record's own.

**Fix.** A letter may exceed the limit if the batch with its record does not. A large one is compressed as that batch was.

**Test.** `a_letter_waits_until_its_topic_takes_it_and_outlasts_a_reset`.
