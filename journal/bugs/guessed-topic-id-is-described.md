# A user could see another's new topic by guessing its id

Status: fixed, security

Fixed. Security. Found by reading [the fix for a cached listing](listing-answers-a-request-by-name.md).

**How it showed.** In a test, a user with rights to one topic sent a Metadata request that created it, and also named the next few topic ids. The answer had the name and the partitions of another's topic, which was created at the same time.

**Cause.** Rights go by name, so an id that was unknown when the request came passed the check. The answer was built after the wait for the creation, and topic ids are consecutive.

**Fix.** Under ACLs such an id gets `UNKNOWN_TOPIC_ID`, whatever it has become.

**Cost.** Such answers are not cached.

**Tests.** `a_request_that_waits_for_its_own_topic_is_not_shown_anothers_whose_id_it_has_guessed`, seen to fail without the fix.

**Review.** Read. A known id keeps its name, so no slice can show a topic that was not checked. Nothing was found.
