# A restore doubts all history while a newly tiered topic is only partly uploaded

Status: open

Found by reading, beside a worse form that is fixed: a topic that became tiered with records, and had no object, put all 30 of 30 earlier transactions in doubt. Such a topic now counts only from its first object. From then until all its partitions have uploaded their older records, the same happens, and `abort --restored` hides every transaction.

**Cause.** A leader notes how far its transactions reach only once the topic is tiered. So nothing bounds the age of what the store lacks.

**A possible fix.** Upload a partition's older records at once, which shortens that time, and have the restore name the partition that proves nothing.

**Looked at, and not changed.** The doubt is too wide, but not wrong: an old transaction may well have a part that the store lacks. To leave such a topic out until it is uploaded would show those parts' siblings unasked. Sparing the other transactions takes a list of each partition's producers in its horizon, and a leader has forgotten its older ones.

**Test.** `a_topic_whose_first_upload_is_under_way_puts_no_transaction_of_other_topics_in_doubt` is expected to fail.
