# The status did not say which topic a mirror had stopped copying, or why

Status: fixed, other

**How it showed.** A topic was re-created at the source. The status and the console said "1 of its topics are not being copied", the topic's page was green, and no event was logged.

**Cause.** Whoever may describe the cluster reads those, and a mirror's findings may name anything of the source's. So they were only counted.

**Fix.** They name the topics that this cluster has, with the reason but without anything quoted from the source. The topic's page shows it, and the controller logs an event.

**Test.** `a_topic_that_the_source_has_re_created_is_named_with_the_reason`.
