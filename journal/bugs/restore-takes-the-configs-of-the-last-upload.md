# A restored topic expired records by the configs of its last upload

Status: fixed, lost data

Fixed. Found by a tester, who raised `retention.ms` after the last upload, restored the topic, and saw its records expire.

**Fix.** A change of a topic's configs writes a new head in each partition. That alone is no cure, since the store may be down just then, and a limit may have been a default of the old cluster.
So a restored topic has no retention but what `--set` gives it. The old limits become those of the disks, where they delete nothing. `remote.log.delete.on.disable` is not restored.

**Test.** `a_restored_topic_has_the_last_configs_but_expires_nothing_by_them`.
