# A move from Kafka left share groups behind without a word

Status: fixed, wrong answer

**How it showed.** A share group had done 100 jobs, and 50 waited. The plan, the status, `verify` and the promotion all passed, and the group was gone. A Streams group's offsets arrived, but its application could not start.
The plan also said "not copied" of a topic of which only one config was left out.

**Cause.** The listing of groups dropped share groups, and took Streams groups for plain ones.

**Fix.** The plan, the status and `verify` name each. The promotion refuses until `--leave-group` names it too. A remark on a config says that it is of a config.

**Tests.** `share_and_streams_groups_hold_up_the_promotion_until_they_are_named`, `a_default_that_differs_is_copied_and_what_cannot_be_is_named`.
