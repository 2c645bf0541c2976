# A mirror removed rights and quotas that it had not added

Status: fixed, security

Fixed. A tester deleted a trial mirror, which shut out the cluster's own application. Tidying the source took a promoted topic's rights too.

**Cause.** All that the source had counted as the mirror's.

**Fix.** The controller records what was here first, and a promotion adds whatever its topics may need. The source can take such a right only if it serves nothing but the mirror's copies. A denial stays while a right that it limits outlasts the source's, which [an earlier attempt](cut-over-ban-is-copied.md) had missed. The promotion names what has stayed. It takes feature level 5.

**Tests.** The first two in `crates/hawser/tests/processes/mirrors/ownership.rs`.
