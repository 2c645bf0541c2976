# Restored controllers waited for ever for one that had been removed since their backup

Status: fixed, other

Fixed. A stop. Found by the simulator's runs that spare no controller.

**How it showed.** A controller was removed, and the others were then restored from older backups, or lost all but a log that lagged. They named the removed one as missing, and never went on.
If it still ran, it had the furthest log but heard no broker, and so asked an operator to accept a loss that was none.

**Cause.** A salvage waited for every member that the surviving logs list, and read the brokers' later list only afterwards.

**Fix.** A controller whose log falls short asks a broker for the metadata first. If that has its own structural changes and all that are known to be committed, only the controllers that it lists need answer.

**Cost.** Each such controller fetches the metadata once, where only one did.

**Tests.** `restored_controllers_do_not_wait_for_one_that_was_removed_since_their_backup` fails without the fix.

**Review.** No way was found for two controllers that go by the same list to salvage at once: each hears all that it lists, and they pick the same one. With different lists it takes a removed controller that hears
most brokers, all as old as it is, which is the way to [two histories](diverged-metadata.md). That was reasoned, not run. But a list could [pass for the latest](salvage-waits-for-an-unnamed-controller.md), so that nobody salvaged. That is fixed.
