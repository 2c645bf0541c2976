# A commit was forgotten with its witness, if that left before any holder had reported

Status: fixed, wrong answer

Fixed. A wrong answer, and lost data. What [the second fix](commit-forgotten-while-a-holder-is-awaited.md) of its kind had left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a story every holder's disk went back unnoticed. A replica that was no holder started first, told the controller of later commits, and stopped. The controllers restarted,
and then the holders. One was elected without a skip, and gave out the same offsets again.

**Cause.** A witness's commit was recorded only once a holder had fallen short of it.

**Fix.** While a partition has no leader, what a replica that is no holder knows to be committed is recorded at once. The election then ends as it would have if that replica had stayed.

**Cost.** One more change of the metadata for an offline partition that has such a replica running. A witness that is away from the start is still not waited for.

**Tests.** `nor_before_any_holder_has_reported` fails without it.

**Review.** Reading found no flaw. What a witness knows to be committed is on every sound holder, so recording it sooner bars none. It can only lengthen a skip, or show up an old disk.
