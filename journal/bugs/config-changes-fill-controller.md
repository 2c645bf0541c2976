# Repeated changes of large configs grew a controller by gigabytes

Status: fixed, other

Fixed. A crash. The review's controller 6.

**How it showed.** With 13 MB of topic configs, 47 requests of 7 KB took the active controller from 128 MB to 1.5 GB.

**Cause.** The recent changes that are kept for brokers, and the entries in flight to a standby, were bounded in number and not in bytes.

**Fix.** Each is also bounded at 32 MiB and one entry.

**Cost.** A broker that has missed more than that is sent the whole metadata.

**Tests.** `few_large_changes_are_not_all_kept_in_memory` fails without the fix. The review's script, which was an expected failure, holds.

**Review.** With three real controllers, 100 such requests were sent while a standby and a broker were suspended. The active controller stayed between 440 and 650 MB, and no other node passed 380 MB,
sampled after every twentieth request and once both had caught up. The bound on entries in flight has no test of its own.
