# An unforced promotion believed a deposed leader of Kafka's

Status: fixed, lost data

Fixed. A tester cut one broker off from Kafka's controller. Three of nine mirrors were promoted with 500 of 1,000 records.

**Cause.** That broker went on listing itself as the leader, and failed no fetch, so nobody asked another.

**Fix.** Each listing of the fetchers comes from the next broker. A survey asks all brokers, and is in doubt unless each answers and lists the same.

**Cost.** A Metadata request for each broker in each survey.

**Test.** `a_broker_that_lists_old_leaders_is_not_believed`.
