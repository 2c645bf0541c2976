# `hawser restore NAME` silently took another cluster's topic of that name

Status: fixed, wrong answer

**Found by.** A tester of tiering.

**How it showed.** Production restored staging's records.

**Cause.** The cluster's own topics were passed over, as what an interrupted restore had uploaded.

**Fix.** An interrupted restore is found by its plan. Otherwise namesakes take a folder.

**Cost.** A second restore of a topic that has been restored under its own name takes the folder too.

**Tests.** `a_restore_does_not_choose_between_its_own_topic_and_a_namesake`.
