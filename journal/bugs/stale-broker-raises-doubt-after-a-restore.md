# A broker that had not heard restored controllers put a healthy one in doubt about its users, again and again

Status: fixed, other

Fixed. A stall, in no release. It came with [telling a fenced broker the version of the users](thawed-broker-shows-later-records.md), which cured a worse bug. Found in the review of that fix.

**How it showed.** In a unit test, a broker was told a later version of the users and ACLs, and a controller then showed that there is none. Told the same version again, it was in doubt again, and so served only the super users of its configuration.

By reading, that took controllers that were restored to before a change of users or ACLs, and a broker that had the change, had not taken their metadata, and had the healthy one as fenced. Each answer to a ping, twice a second, then raised a doubt until the next heartbeat was answered.

**Cause.** A version is a count, and does not say to which history of the metadata it belongs.

**Fix.** A broker tells the position of its metadata with the version. Once a controller has answered a later heartbeat without that version, the receiver ignores that very pair from that very broker (`broker/src/access_watch.rs`).
A stale broker's position stands still, so it raises one doubt. When it has taken the restored metadata, it is believed again.

Two smaller fixes would each have let a thawed broker serve a revoked user. To ignore a version that was once denied fails when the restored history reaches the same number.
And if a broker that hears no controller told no version, nobody would warn one that thaws while the controllers are down.

**Cost.** Three messages of feature level 3 carry a position beside the version. A stale broker still puts a healthy one in doubt once, until its next heartbeat is answered.

**Tests.** `a_version_that_restored_controllers_have_lost_raises_a_doubt_only_once` was the expected failure, and now has two stale brokers.
`the_same_version_raises_a_doubt_again_once_the_restored_controllers_have_reached_it` is its control.

**Review.** It was run on real processes, with a session timeout of 15 s so that the stale broker was fenced late. In 12 s a healthy broker fell into doubt 24 times without the fix, and refused 144 of 479 attempts of a user.
With the fix it did so once, at its start, and refused none of 478. Cut off from the controllers afterwards, it still refused a user whose rights were then revoked. No new bug was found.
