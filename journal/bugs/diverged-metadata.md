# Two histories of the metadata that both changed topics cannot be joined

Status: fixed, other

Fixed. A stop, with records that are kept but not served. What is left of the review's K5.

**How it showed.** Three controllers were restored from backups, and started with two of four brokers, which had been down since the backup. A topic was created
on those two. The other two brokers, which had a later topic, were then refused.

**Cause.** Both branches gave out the same ids and epochs, so neither can be laid over the other.

**Fix.** Restored controllers decide nothing until they have heard more than half of the brokers, of which one has every change that counted: see [the rules](../metadata-cannot-fork.md). A second history takes `hawser controller recover`, restored brokers, or a change that never counted.
It is then refused, untouched and reported, and `--from` chooses it. Histories are still never joined.

**Tests.** `restored_controllers_begin_no_second_history_with_half_of_the_brokers_however_long_they_wait`, `an_uncommitted_change_in_a_backup_is_not_committed_while_no_broker_runs`,
`a_broker_that_alone_has_seen_a_salvage_is_taken_back_although_its_disks_open_late` and `the_history_that_an_operator_went_on_without_is_refused_and_reported_until_it_is_chosen`.
