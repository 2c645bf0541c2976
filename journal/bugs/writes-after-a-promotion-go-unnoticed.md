# Records that the source took after a promotion went unnoticed

Status: fixed, wrong answer

**How it showed.** A forgotten producer went on writing at the source. Both clusters were healthy, and nobody read those records. The runbook only said to deny Write there first.

**Fix.** A broker [watches the source](../mirror-consent.md) until the mirror is deleted. A topic that has grown there degrades the status, fires the alert, and has an event.

**Left.** A topic that is created at the source after the promotion, and a group that goes on committing there, are not reported.

**Tests.** `a_write_at_the_source_after_the_promotion_is_a_trouble_until_the_mirror_is_deleted`, `after_a_failover_only_new_writes_at_the_source_are_a_trouble_until_the_reversal`.
