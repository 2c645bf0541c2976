# The console said that a topic beyond the largest 500 did not exist

Status: fixed, wrong answer

**Cause.** Its pages knew only the overview, which lists 500 topics, and took any other for absent.

**Fix.** While that list is cut, a topic's page and the search ask the controller. The list itself now keeps the topics in trouble first. A search ignores case.

**Test.** `a_topic_beyond_the_largest_500_is_found_and_opens`.
