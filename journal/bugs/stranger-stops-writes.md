# A stranger without a password stopped a broker's writes

Status: fixed, other

Fixed. A stall. The review's shell 4.

**How it showed.** 3,000 connections pipelined ApiVersions and never logged in. A producer waited up to 18 s.

**Cause.** Any number of those requests was answered before a login, outside admission and quotas, on the threads that carry replication.

**Fix.** A connection gets four answers to ApiVersions before its login, and is closed at the fifth.

**Cost.** None. Stock clients ask once or twice.

**Tests.** `a_stranger_gets_only_a_few_answers` fails without the limit. The review's script holds, and so does its control.

**Review.** Read only. The limits on SASL's own messages did not change.
