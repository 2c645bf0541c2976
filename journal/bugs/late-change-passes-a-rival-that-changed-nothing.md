# A late change passed a rival that had changed nothing

Status: fixed, lost data

It takes a proxy that holds a request back, and hides its client's closure.

**How it showed.** An operator gives up lowering a retention, and restores it. That restores nothing, since the first request has yet to arrive. When it did, it was only probed, and taken.

**Cause.** Brokers heard only of log entries that had records, so a connection could not be dated against such a rival. A restore by `AlterConfigs` that left the retention out was missed too, if it went to another broker.

**Fix.** The controller publishes an empty change for each operator's request that it serves. A replacement of all configs counts as setting the retention.

**Tests.** `a_late_config_undoes_no_later_one_that_changed_nothing` and `a_late_retention_undoes_no_return_to_the_defaults`.
