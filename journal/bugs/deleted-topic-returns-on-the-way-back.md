# A topic that the second site had deleted was back after a reversal, and no command named it

Status: fixed, wrong answer

Fixed, in that `reverse` names it. Found by a tester.

**Cause.** A reversal looked only at the topics of which the second site has a promoted copy.

**Fix.** It lists the topics that it leaves alone. It does not delete them: a mirror follows no topic's deletion, and nothing is left to compare such a topic with.

**Test.** `a_reversal_names_a_topic_that_the_second_site_has_deleted`.
