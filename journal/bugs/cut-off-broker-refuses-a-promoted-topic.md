# A cut-off broker gave fatal errors after the promotion

Status: fixed, wrong answer

Fixed. A tester cut one broker off just before it. For 9 s that broker answered POLICY_VIOLATION, and new producers gave up 4 of 60 records.

**Cause.** `promote` waited only for the brokers that were up.

**Fix.** It announces nothing until every registered broker has reported, or its lease is over.

**Cost.** The command takes 12 s longer while a broker is down. The topics are writable meanwhile.

**Left.** A broker without its lease still serves the admin.

**Test.** `a_broker_that_has_missed_the_promotion_gives_no_fatal_refusal_once_it_is_announced`.
