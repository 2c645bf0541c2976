# Two processes shared a range of producer ids after the controllers had forgotten a broker's start

Status: fixed, wrong answer

Fixed. A wrong answer (P71). Found by reading, in the review of [a second salvage](second-salvage-disowns-the-first.md).

**How it showed.** The controllers were backed up, and then a broker restarted and issued producer ids. All the controllers were restored, and registered a broker before any witness had told them that they had gone back.
That process got the forgotten one's range of 2^32 ids. Each walks through the range in its own random order, so with 1,000 ids each they had one in common once in 4,300 times, and with 65,000 each usually.
A partition that both producers wrote to would take them for one.

**Cause.** A process's range was given by its broker epoch, and each branch of the metadata counts those up from where the branches parted.

**Fix.** The controller chooses the range (`model/src/metadata/cluster/producer_ranges.rs`). It takes the first of the million that is unused, counting from its Raft term. The metadata lists the used ones, so one history still never gives out a range twice.
Every branch begins in a term that is drawn at random, so two branches use different places, whether or not they ever hear of each other. A salvage passes over the ranges of every branch that it knows.

**What is left to chance.** Controllers that are restored together with every broker that they hear cannot tell that from a restart, so only a clock or chance can keep their ids apart from the lost ones.
Two given processes on different branches now share a range about once in a million times, and two given ids are equal about once in 2^52, which is all the bits that an id has free. The terms of two branches are kept apart by the same draw.
The ranges of a branch that no disk or process has seen used to be skipped by a salvage. They are now left to that chance too.

**Cures that were not taken.** Registering every broker again after a salvage leaves the ids that were issued before it, and the branches that never meet. Waiting for most brokers to store a registration would stop new producers in an outage.
Ids that are counted from the wall clock would coincide by the thousand whenever a clock is wrong.

**Cost.** At feature level 3 a broker's record has the range, and the cluster's snapshot a list that may grow by two numbers with each change of the active controller. A process that registered below level 3, or under an earlier build, keeps the range of its broker epoch.

**Tests.** `no_producer_id_comes_twice_after_restored_controllers_have_forgotten_a_restart` was the expected failure. `nor_if_the_brokers_have_gone_back_with_them` has no salvage. Each draws 150,000 ids on both branches.
See also `a_range_that_a_broker_epoch_or_an_earlier_term_has_used_is_passed_over`, `a_salvage_passes_over_the_ranges_of_every_branch_that_it_knows` and `every_range_is_used_before_any_comes_again`.

**Review.** A salvage that kept metadata of level 2 beside a diverged branch of level 3 took over that branch's ranges, and panicked when it wrote them. It now leaves them out, so those ids too are kept apart only by chance.
`a_branch_of_level_2_takes_nothing_of_level_3_from_one_that_has_diverged` fails without that. Reading found no flaw in the rise from level 2 or in the wrap-around. Data of `dbc09ee3` was not run.
