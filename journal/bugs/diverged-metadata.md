# Two histories of the metadata that both changed topics cannot be joined

Open. A stop, with records that are kept but not served. What is left of the review's K5.

**How it showed.** Three controllers were restored from backups, and started with two of four brokers, which had been down since the backup. A topic was created
on those two. The other two brokers, which had a later topic, were then refused.

**Cause.** Both branches gave out the same ids and epochs, so neither can be laid over the other.

**Fix.** None yet. No disk is changed, and [the runbook](../../docs/runbooks/controller.md#a-broker-or-a-disk-is-refused) lets an operator choose a history and dump
the other's records. It takes a restored majority of the controllers, and either half of the brokers as old as they are or five minutes without the others.
A cure would draw ids at random after each restart of the quorum, so that one branch's topics could be grafted onto the other.

**Cost.** None.

**Tests.** `a_topic_is_served_again_although_restored_controllers_have_created_another_meanwhile` is expected to fail.
`a_branch_that_gave_our_id_to_another_topic_is_never_accounted_for_and_halts_nothing` shows that the refusal holds.
