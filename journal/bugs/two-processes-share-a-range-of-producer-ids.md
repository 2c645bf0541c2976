# A producer id can come twice, by chance, after the controllers have forgotten a broker's start

Open. A wrong answer (P71). Found by reading, in the review of [a second salvage](second-salvage-disowns-the-first.md).

**How it shows.** The controllers are backed up, and then a broker restarts and issues producer ids. All the controllers are restored, and register a broker before any witness has told them that they have gone back.
They give it the broker epoch that the forgotten process had. The salvage that follows skips the epochs still to come, but lets that process keep its own, so it shares the range until it restarts.
By reading, two salvages from one state do the same if neither hears of the other: both skip to the same epoch. It takes the loss of committed decisions: no failover or restart causes it.

**Cause.** A process's range of 2^32 ids is given by its broker epoch, so that issuing one needs no controller. Only the metadata log keeps broker epochs apart, and here it has two branches.

**How likely it is.** Each process walks through the range in its own random order. If one issues m ids and the other n, they have m × n / 2^32 in common, on average.
That is one chance in 430,000 for 100 ids each, one in 4,300 for 1,000 each, and one common id for 65,000 each. Ids that count different numbers of re-created topics never match.

**What it costs.** This part is reasoned, and was not run. Nothing happens unless both producers write to one partition while it remembers the first. It then takes them for one producer.
A batch may be refused for its sequence or epoch, which is fatal to some clients. It is acknowledged and dropped only if its sequence and its records both equal those of the other's batch.
If both are transactional and write there at once, one's marker can commit or abort the other's records. At feature level 3, idempotent producers that have logged in as different users do not meet.

**Cures that are left to try.** None has been built.

1. A salvage makes every running broker register again, in an epoch beyond the skip. A range is then shared only until the branches meet.
2. A process issues no id until most of the registered brokers have its registration on their disks, and restored controllers are contradicted by any of those. That closes the rest wherever most brokers are heard,
   but a broker that starts while most are down could then serve no new producer.
3. Controllers that are restored together with every broker that they hear cannot tell that from a restart. Only a clock or chance can keep their ids apart from the lost ones.
   A range that is taken from cluster time would do it, but the id has no bits to spare, so that takes a new layout.

**What limits the harm.** After restoring controllers, start all the brokers before them, so that the salvage comes before any registration. If one was registered first, restart it once the salvage is over.

**Tests.** `no_producer_id_comes_twice_after_restored_controllers_have_forgotten_a_restart` is expected to fail. It draws 150,000 ids from each process, the second time after the salvage.
`a_broker_that_restarts_after_the_salvage_has_a_range_of_its_own` passes.
