# A renewed certificate cut each node off at its next restart

Status: fixed, other

Fixed. An outage (P62). Found by a tester who renewed a certificate with one that allows only `serverAuth`.

**Cause.** New files were checked only for their form. Links that were open went on, so nothing showed.

**Fix.** Keeping the old certificate would not help a node that restarts, and public authorities now issue only such ones. So a link asks only for `serverAuth`, at both ends.

Other flaws are found before the files are used. One loader serves the start, `--check` and each renewal. It shakes hands with itself in memory, through the very acceptor and connector that links would use, so it needs no list of what can be wrong.
No authority is known for clients' connections. There it compares dates, uses and names with those of the certificate in service.

**What is left.** A node knows only its own authorities, so it cannot see that other nodes lack a new one.

**Tests.** Those of `tls/renewal.rs`.
