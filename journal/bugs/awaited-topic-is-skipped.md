# A topic that was created under a member was skipped if that member went

Status: fixed, lost data

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** The only worker was restarted within 5 s of the topic's creation, and got none of ten jobs.

**Cause.** Only a later heartbeat or a joining member noted such a topic.

**Fix.** Each subscription that ends notes its topics first.

**Cost.** None that was measured.

**Test.** `a_topic_that_appears_under_a_member_is_new_however_that_member_goes_before_its_next_heartbeat`.
