# A broker that has not heard restored controllers can put a healthy one in doubt about its users, again and again

Open. A stall, in no release. It came with [telling a fenced broker the version of the users](thawed-broker-shows-later-records.md), which cured a worse bug. One fix is left to try.

**How it showed.** In a unit test, a broker is told a later version of the users and ACLs, and a controller then shows that there is none. Told the same version again, it is in doubt again, and so serves only the super users of its configuration. It was not run on a whole cluster.

By reading, that takes controllers that were restored to before a change of users or ACLs, and a broker that has the change, has not taken their metadata, and has the healthy one as fenced. Each answer to a ping, twice a second, then raises a doubt until the next heartbeat is answered.
It ends once the stale broker takes the restored metadata, is stopped, or is fenced, since a fenced broker is not pinged.

**Cause.** A version is a count, and does not say to which history of the metadata it belongs.

**Fix.** None was built. The two small ones would each let a thawed broker serve a revoked user again:

- A broker could ignore a version that a controller has once denied. But the restored history reaches the same number with later changes.
- A broker that hears no controller could tell no version. But then nobody warns one that thaws while the controllers are down.

What is left is to send the position of the metadata with the version, and to ignore only a position that a controller has denied.

**Tests.** `a_version_that_restored_controllers_have_lost_raises_a_doubt_only_once` is expected to fail.
