# A late request passes behind a proxy if it looks like plain use

Status: not fixed

A late `retention.ms` or DeleteRecords deleted 100 of 100 later records, and a late commit set offset 90 back to 10.

**Cause.** A request in doubt is taken after a probe, which a proxy can feign.

**What was tried.** [Refusing whatever would undo a change](../one-rule-for-late-requests.md#the-rule) kept most of these out, but lost records and failed calls with no fault at all.

**Fixed in part.** [The probe now looks for the closure](../late-requests-do-no-harm.md) that a proxy passes on, and the admin calls of Java, franz-go and the `hawser` command are kept out even without one.

**What is left.** Any other overtaken request passes if a proxy withholds the closure for longer than the probe waits, or if its client keeps the connection through a cut of under 11 s. [Each has a timely twin](../late-requests-do-no-harm.md#what-passes-late-and-its-timely-twin).

**Tests.** `late_requests/closures.rs` has the fixed cases. The expected failures are listed with their twins.
