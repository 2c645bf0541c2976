# Two histories of the metadata that both changed topics cannot be joined

Open. A stop, with records that are kept but not served. What is left of the review's K5.

**How it showed.** Three controllers were restored from backups, and started with two of four brokers, which had been down since the backup. A topic was created
on those two. The other two brokers, which had a later topic, were then refused.

**Cause.** Both branches gave out the same ids and epochs, so neither can be laid over the other.

**Why it is open.** Nothing can keep the branches from forming: restored controllers and brokers of the same age are exactly the cluster of that day with two brokers down, and that cluster must be able to create a topic.
Nor can a rule join them in general. Both may have created one name, or one have deleted what the other wrote to, or changed the same ACL, and either choice takes back an acknowledgement. Only branches that touch different topics could be joined.

**What limits the harm.** No disk is changed, and [the runbook](../../docs/runbooks/controller.md#two-histories) lets an operator choose a history, and serve
the other as a second cluster, so that no record is lost. It takes a restored majority of the controllers, and either half of the brokers as old as they are or five minutes without the others.
To graft one branch's topics onto the other, ids would have to be drawn at random after each restart of the quorum. That has not been built.

The restored controllers' change may also be [one that was never committed in their backup](uncommitted-change-in-a-backup.md), if they run for 5 s before any broker does, or first hear one that is as old as they are.
Every disk then contradicts them, so emptying the controllers loses nothing.

A salvage passes for such a change too, if the controllers are lost again while only brokers that are down have seen it. Those are [taken back](second-salvage-disowns-the-first.md) only if no topic or replica has changed
by the time they return. A witness does not say that its last structural change was a salvage, and to add that changes what every disk stores. That has not been tried.

**Cost.** None.

**Tests.** `a_topic_is_served_again_although_restored_controllers_have_created_another_meanwhile` is expected to fail, and so are `nor_while_no_broker_runs` and, for the salvage, `even_if_a_topic_has_been_created_since`.
`a_branch_that_gave_our_id_to_another_topic_is_never_accounted_for_and_halts_nothing` shows that the refusal holds.
