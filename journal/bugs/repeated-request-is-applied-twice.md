# Deleted topics came back, because a repeated request was applied twice

Status: fixed, wrong answer

Fixed. A wrong answer. The review's controller 4.

**How it showed.** While the controllers' disks were slow, a client created 600 topics and deleted them. Both requests succeeded, and then the topics existed again.

**Cause.** A broker repeats a request each second until it is answered. The controller knew a repeat only by its remembered reply, and remembered none that
was long, that changed nothing, or that 256 others had followed. It also looked only after the repeat had waited in the creation queue, where the deletion passed it.

**Fix.** The metadata log notes every request that could change something, with its reply if that is short. When a note is dropped, the highest dropped serial of that broker
process is kept instead, and nothing at or below it is served. A repeat is recognised as it arrives, and gets the remembered reply or none (`controller/src/served.rs`).

**Cost.** A refused admin request now takes an entry in the controllers' log, which brokers are not sent. If a reply of over 16 KiB is lost on its way, the client gets a timeout, where it used to be told that its
topics already existed. So does a request that first arrives after a later one of its broker has been forgotten. The dropped serials are a new field in
level 3's snapshots. At level 2 a controller has only those that were dropped since it last loaded a snapshot.

**Tests.** `a_late_repeat_of_a_creation_does_not_bring_a_deleted_topic_back`, which fails if, as before, only short replies to requests that changed something are noted.

**Review.** Read only. The creation queue holds a request once, so a repeat cannot pass the check by waiting there. The stories' `try_ask` now gives each request a process of its own, which loosens no assertion.
