# An operator's command made restored controllers begin a second history, with one broker of three back

Status: fixed, other

Fixed. A stop, which needed an operator. Found by the simulator's runs that spare no controller.

**How it showed.** The controllers were restored, and the first disk to open was as old as their backup. `hawser controller add` was carried out at once. A third of a second later another broker's disk opened, which had seen more, and was refused.

**Cause.** After a restart of the quorum, changes wait for half of the brokers, because two histories with structural changes [cannot be joined](diverged-metadata.md). The guarantees say so of voters too.
But all of an operator's commands were exempt, for the sake of those that deal with brokers that are gone.

**Fix.** Only dry runs, `remove-broker`, `remove-disk` and `elect-unclean` are exempt (`controller/src/first_disks.rs`).

**Cost.** While fewer than half of the brokers are back after a restart of the quorum, the other commands time out, as a topic's creation does. That lasts at most five minutes, and `remove-broker` shortens it.

**Tests.** `nor_does_an_operator_begin_a_second_history_while_they_have_only_that_broker` fails without the fix.

**Review.** Read only. None of the commands that now wait is needed to bring a broker or a disk back, and one dead broker of two or more holds up nothing. The exempt commands can still begin a second history.
