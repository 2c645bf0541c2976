# `mirror reverse --accept-loss` deleted more than its plan had shown

Status: fixed, lost data

**How it showed.** The plan showed one record. A stray producer wrote 50 more, and the reversal deleted all 51.

**Cause.** The consent was a flag, and nothing remembered what it was given for.

**Fix.** The controller notes what each plan shows, as for an unclean election, and closes no topic that would lose more. The replaced topics are [set aside](../mirror-consent.md).

**Test.** `a_reversal_gives_up_no_more_than_its_last_plan_showed`.
