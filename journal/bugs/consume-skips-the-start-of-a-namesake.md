# `hawser consume --group` skipped the start of a re-created topic, and committed that

Status: fixed, wrong answer

Fixed. Broken promises P38 and P60. Found by a tester of the operator's tools (operator 1): it printed the last 500 of 1,500 records, and committed 1,500.

**Cause.** The command fetched and committed by the topic's name.

**Fix.** `Brokers` remembers the id that a name had when a command first looked, fetches and commits by that id, and fails once the name has another. That covers `group reset` too. [The other commands](produce-goes-on-in-a-namesake.md) followed.

**Cost.** Such a command ends with an error, also where it used to start again because the new topic was shorter.

**Test.** `consume_commits_nothing_for_a_topic_that_was_created_again`.
