# Bugs

One file for each bug since the outside review of `ab53891`: how it showed, its cause, its fix, what that cost, and its test. Names such as "K1" and "storage 3" are
that review's own. [The journal's index](../README.md#bugs-by-what-found-them) has the earlier bugs.

`cargo xtask bugs` generates this page from each entry's title and the `Status:` line under it. Do not edit it.

## Open

- [A broker whose core a neighbour takes adds 20 ms to every write that it follows](a-busy-neighbour-stretches-rounds.md)
- [With a small `copyset_peers`, a drain gives one broker too many replicas](a-drain-with-few-peers-overfills-a-broker.md)
- [Behind nginx, an abort makes KafkaJS lose and double records of the next transaction](abort-behind-nginx-makes-kafkajs-lose-records.md)
- [After `elect-unclean` on a mirror's copy, the status blames the source](an-election-on-a-copy-blames-the-source.md)
- [The device's budget misses a bound that the pacer before it kept](budget-misses-the-old-pacers-bounds.md)
- [The chart often puts two controllers in one zone](chart-puts-two-controllers-in-one-zone.md)
- [On a slow disk, a new coordinator can take over 30 s to load a small log](coordinator-loads-slowly-from-a-slow-disk.md)
- [A topic that a mirror's source has deleted keeps a stale cut](deleted-source-topic-keeps-a-stale-cut.md)
- [A short move can end before its broken link is found](drain-can-outrun-a-broken-link.md)
- [On slow disks, a transactional producer with short timeouts commits nothing](first-write-of-a-transaction-outlasts-its-client.md)
- [A coordinator's followers keep every deleted group](followers-keep-deleted-groups.md)
- [A full disk with thousands of small partitions frees nothing](full-disk-with-many-partitions-frees-nothing.md)
- [Full disks flap under a lasting flood, and leaders with them](full-disks-flap-under-a-flood.md)
- [One team fills a coordinator for all by growing a topic](growing-a-topic-fills-the-coordinator.md)
- [At a slow disk, a consumer whose requests time out can get nothing at all](impatient-consumer-starves-at-a-slow-disk.md)
- [Some producers still lose records when an operator moves a leader](kafkajs-loses-records-at-a-stop.md)
- [During an upgrade, commits wait for a slow disk's trial](old-leaders-wait-for-a-slow-new-replica.md)
- [After an abort, transactions of sarama 1.45 and 1.46 fail](older-sarama-fails-transactions-after-an-abort.md)
- [A probe's byte can crash KafkaJS](probe-crashes-kafkajs.md)
- [Reckless seeds of the simulator still fail now and then](reckless-seeds-fail.md)
- [A full disk can need an operator, if its need for a reserve arises only once it is full](reserve-does-not-cover-later-needs.md)
- [A restore doubts all history while a newly tiered topic is only partly uploaded](restore-doubts-all-during-a-first-upload.md)
- [A restore from a read-only store waits, although the disks have room](restore-waits-at-a-read-only-store.md)
- [A reversal gives a reader that has reconnected its whole history again](reversal-repeats-history-to-a-running-reader.md)
- [Brokers whose links each work in only one direction take no writes](ring-of-one-way-links.md)
- [Slowness that sets in on all links at once takes healthy replicas out of the ISRs](shared-slowness-takes-healthy-replicas-out.md)
- [After very slow commits, the queue of writes stays long for over 30 s](slow-commits-leave-a-long-queue.md)
- [With slow disks and one more fault, a partition got no new write acknowledged for 30 s](slow-disks-still-stall-a-partition.md)
- [A sound copy halts at a hole with fewer offsets than it has vanished transactions](small-hole-halts-a-sound-copy.md)
- [The status is healthy while the standby controllers cannot reach each other](standbys-that-cannot-talk-pass-for-healthy.md)
- [A broken link between two followers goes unseen, and `may-stop` allows their leader's stop](unused-link-is-not-watched.md)

## Not fixed: no bug, or beyond any cure

- [An admin client can have to repeat a change just after a pause or a cut](admin-client-must-repeat-a-change.md)
- [aiokafka's consumer hangs if it is stopped just after its coordinator has moved](aiokafka-cannot-stop-after-its-coordinator-has-moved.md)
- [Torture's careless writer once committed nothing for 30 s](careless-writer-aborts-for-30-seconds.md)
- [Clones of whole machines can delete the objects of their stopped original](clone-owns-the-store-of-a-stopped-cluster.md)
- [The fleet on cloud volumes once fell ten seconds behind](cloud-volumes-once-fell-ten-seconds-behind.md)
- [A saturated broker on contended cores starts no network threads](contended-broker-starts-no-network-threads.md)
- [The copy of a topic that the source has deleted stays, and holds up the promotion](copy-outlives-a-deleted-topic.md)
- [Two seeds of the crash model failed on a disk that is both full and corrupt](crash-model-fails-on-a-full-corrupt-disk.md)
- [A broker's death can still hang a librdkafka client that asks for all topics](dead-broker-leaves-a-listing-of-all-topics.md)
- [An abort is fatal to librdkafka if its AddPartitionsToTxn never reaches the coordinator, and its last transaction was committed](empty-abort-kills-librdkafka.md)
- [The simulator demanded the purge of a partition's last record](final-tombstone-counted-as-overdue.md)
- [A producer's very first batch is stored again if every replica has lost its page and the index](first-batch-without-a-trace-is-stored-again.md)
- [Guesses at a password from a user's own address delay that user, and Prometheus sends its password in the clear](guesses-delay-a-login.md)
- [Java's producer can commit before it has sent its last records](java-commits-before-its-last-records.md)
- [Java's new consumer loses its next subscription if it is fenced while leaving](java-consumer-loses-its-next-subscription.md)
- [A bad sector costs the rest of a journal file of feature level 2 that has no outline](journal-of-level-2-is-not-read-past-damage.md)
- [A restart or a move of any coordinator can hang a transactional producer of kafka-python 2.2 or 2.3](kafka-python-2-hangs-at-a-new-coordinator.md)
- [KafkaJS is refused a timely request that looks just like a late one](kafkajs-is-refused-what-looks-late.md)
- [A KafkaJS consumer stops reading while all controllers and a broker are down](kafkajs-reads-nothing-without-controllers.md)
- [Records from Kafka were not in the copy as they had been acknowledged](kafkas-acknowledgements-differ-from-the-copy.md)
- [A late request passes behind a proxy if it looks like plain use](late-change-looks-like-a-timely-one.md)
- [A late EndTxn of transactions v1 can end the next transaction, if it is its connection's first request](late-end-passes-for-a-timely-one.md)
- [librdkafka's abort waits for a retry that it never sends](librdkafka-abort-waits-for-a-retry.md)
- [librdkafka's consumer deadlocks if a blackout follows a change of leader](librdkafka-reader-deadlocks-at-a-blackout.md)
- [A torture seed failed on librdkafka's report of a coordinator that was cut off](librdkafka-reports-a-cut-off-coordinator.md)
- [A request that is over a limit closes its connection](oversized-request-closes-its-connection.md)
- [A test's paused broker answered](paused-broker-answers.md)
- [The second site's memory grew during an hour of torture](second-sites-memory-grows.md)
- [Six torture tests stalled for 30 s on a starved machine](six-torture-tests-stall-on-a-starved-machine.md)
- [On disks that its load overfills, an outside scenario never saw the ISRs full](small-disks-swing-between-full-and-free.md)
- [A transactional producer of aiokafka is refused for good if the leader changes right after a batch that was too large](transactional-aiokafka-refused-after-change-of-leader.md)
- [By a small chance, restored controllers resume at an offset or in a leader epoch that the lost branch had skipped to](two-branches-skip-to-one-offset.md)
- [One quiet replica's unsorted history is slow to read](unsorted-history-is-slow-to-backfill.md)
- [The upgrade from `f8a60b92` calls some PLAIN users' passwords wrong](upgrade-shuts-out-plain-users.md)
- [Writes that belong to no one producer can change places](writes-of-no-one-producer-change-places.md)

## Fixed: lost data

- [Restored controllers used offsets again that were committed with a broker which they knew nothing of](absent-broker-became-a-holder-after-the-backup.md)
- [Restored controllers used offsets again that one absent broker had committed after min ISR was lowered](absent-holder-went-on-with-less-than-the-backup-requires.md)
- [Writes with `acks=0` were dropped if their client exited](acks-0-writes-of-a-client-that-has-gone.md)
- [Restored controllers used offsets again if the disks that should show an added broker were full or had been emptied](added-broker-leaves-no-trace.md)
- [A topic that was created under a member was skipped if that member went](awaited-topic-is-skipped.md)
- [A backfill that Kafka still kept was deleted at the promotion](backfill-from-kafka-expires-at-the-promotion.md)
- [Backfill stops at a gap that nobody can fill, so an unclean election gives up too much, or cannot be run](backfill-stops-at-a-gap-without-a-source.md)
- [An unclean election gave up what was uploaded after the controllers' backup](backup-gives-up-uploaded-records.md)
- [Controllers that were restored to a cluster's first moments took unmounted disks for new ones](backup-lists-a-founder-without-disks.md)
- [One bad sector in the journal lost all that followed it](bad-sector-loses-the-rest-of-the-journal.md)
- [The balancer made stock clients lose records, and hang](balancer-costs-stock-clients-records.md)
- [Calling off a move discarded the only replica that knew of a commit](called-off-move-discards-a-witness.md)
- [Clocks that were wrong together deleted fresh records](clocks-wrong-together.md)
- [A change of configs ended the sessions of share workers on the same machine](closing-ahead-ended-share-sessions.md)
- [Closing ahead lost kafka-go's records, and cut franz-go's answers off](closing-ahead-loses-records-of-kafka-go.md)
- [The guards against late requests made KafkaJS lose and double committed records](closures-make-kafkajs-lose-records.md)
- [`hawser topic delete` deleted another topic, in another cluster](command-acts-on-another-cluster.md)
- [Compaction passed a transaction that was hidden or in doubt, and a key lost its value](compaction-passes-an-undecided-transaction.md)
- [KafkaJS's concurrent sends lost and doubled records after an abort or an election](concurrent-sends-of-kafkajs-fail-the-probe.md)
- [A consumer that has passed a skip misses the records that an unclean election brings back at its offsets](consumer-has-passed-a-late-holders-records.md)
- [A copy compacted away records that its source kept](copy-compacts-before-its-source.md)
- [A longer default retention missed the copy, and the promotion deleted its records](copy-keeps-an-old-default.md)
- [A promotion lacked the records that a restore had brought back to the source](copy-lacks-restored-records.md)
- [A copy of a cluster deleted the original's objects](copy-of-a-cluster-deletes-objects.md)
- [A promotion could keep the shortest of the default retentions of Kafka's brokers](copy-takes-one-brokers-retention.md)
- [A copy of a cluster whose brokers were replaced deleted the original's objects](copy-with-new-brokers-owns-the-store.md)
- [A corrupt batch that the last replica did not know to be committed ended its log](corrupt-uncommitted-batch-ends-the-log.md)
- [A journal that was cut off inside a group commit did not serve that commit's intact batches](cut-journal-loses-part-of-a-group-commit.md)
- [Cut-off brokers acknowledged writes to a deleted topic after a new one had taken its name](cut-off-brokers-commit-to-a-deleted-namesake.md)
- [A group starts by its old configs if its coordinator has not heard of the new ones either](cut-off-coordinator-starts-a-group-by-old-configs.md)
- [Replicas that were cut off together compacted by settings that had been changed](cut-off-replicas-compact-by-old-settings.md)
- [Replicas that had each lost another uncommitted batch did not repair one another](damaged-replicas-do-not-repair-one-another.md)
- [The way back lost a group's offsets to a dead member](dead-members-cost-a-group-its-offsets.md)
- [The cluster's defaults escaped the topic policy](defaults-escape-the-topic-policy.md)
- [A change that was delayed between broker and controller undid its connection's next one](delayed-link-undoes-a-connections-next-change.md)
- [A deleted user deleted a topic through a broker that was cut off](deleted-user-acts-through-a-cut-off-broker.md)
- [A controller that was deposed while suspended set a broker's time back, and its writes expired early if it then died](deposed-controller-sets-stamps-back.md)
- [A device that could read nothing had all its batches taken for corrupt](device-out-of-reach-passed-for-bad-sectors.md)
- [A record was compacted early if it was written just as the cluster time went back](disk-is-told-late-of-a-set-back-time.md)
- [Restored controllers used offsets again that an absent holder had committed with a follower whose disk was then lost](emptied-follower-of-an-absent-holder.md)
- [Emptied controllers found a second cluster if an emptied broker reaches them first](empty-broker-founds-a-second-cluster.md)
- [An intact disk counts as gone if an empty one is at its path, and it cannot be opened at another](empty-disk-beside-a-path-that-cannot-be-opened.md)
- [Equal records are acknowledged and dropped if a client of Produce version 7 restarts its sequence after one batch](equal-first-batch-dropped-in-old-versions.md)
- [New records were acknowledged and dropped after a client restarted its sequence](equal-records-dropped-after-purge.md)
- [A change of active controller changed every topic's retention](failover-changes-retention.md)
- [A cluster's first upload could go to a bare mount point](first-upload-goes-to-a-bare-mount-point.md)
- [Of five controllers, a wait of 0.8 s stood in for a proof](five-controllers-wait-for-a-proof.md)
- [A full disk dropped the batches that it should have set aside](full-disk-drops-what-it-should-set-aside.md)
- [A crash just after a corrupt batch was found forgot it until it was read again](gap-is-forgotten-before-its-checkpoint.md)
- [A group's deletion whose last batch was given up erased the offsets that were committed later](given-up-deletion-erased-later-offsets.md)
- [A group that was denied to the mirror's user by name went unnoticed, unless that user could describe the cluster](group-denied-by-name-goes-unnoticed.md)
- [Offsets expired early if an ACL hid their topic from a pattern just before a busy coordinator's sweep](hidden-topic-expires-offsets-early.md)
- [A topic that a pattern matched and the source hid went unnoticed, unless the mirror's user could describe the cluster](hidden-topic-goes-unnoticed.md)
- [Restored controllers stopped waiting for a holder as soon as another disk of its broker had opened](holder-is-heard-by-another-disk.md)
- [Restored controllers skip the records of a late holder whose new follower is on a late disk that their backup shows as empty and not open](idle-disk-of-a-backup-is-not-awaited.md)
- [A cluster on images of another's devices deleted the original's objects](image-of-a-device-owns-the-store.md)
- [A record is cut from a replica that was still being backfilled, if every holder was restored to just before it](incomplete-replica-is-cut-beside-restored-holders.md)
- [A journal file that was missing at one start is not read once it has been put back](journal-file-put-back-is-not-read.md)
- [A bad sector lost the rest of the journal, if the disk's new key was in no checkpoint yet](journal-not-mended-just-after-an-upgrade.md)
- [A bad sector cost the rest of a journal that had no outline](journal-without-an-outline-is-not-mended.md)
- [After an abort, KafkaJS lost and doubled records that had no key](kafkajs-loses-records-after-an-abort.md)
- [A KafkaJS producer that came back from the archive lost and doubled records that had no key](kafkajs-loses-records-after-idling.md)
- [An idempotent KafkaJS producer lost and doubled records after its topic was re-created](kafkajs-loses-records-in-a-re-created-topic.md)
- [KafkaJS can lose or double a record if it sends at once after an abort](kafkajs-sends-at-once-after-an-abort.md)
- [A fatal job took good jobs with it](last-attempt-does-not-go-alone.md)
- [`hawser remove-broker` removed the last intact replica, if the others were severed](last-intact-replica-removed-beside-severed-ones.md)
- [A late change passed a rival that had changed nothing](late-change-passes-a-rival-that-changed-nothing.md)
- [Heartbeats that were read after a controller's restore let it fork the metadata](late-heartbeats-vouch-for-a-restored-controller.md)
- [`hawser elect-unclean` prefers a bare skip to a late holder that had replaced the batch before it, and crashed before it noted a commit](late-holder-passes-for-a-released-replica.md)
- [A disk that was mounted after its broker had started was erased](late-mount-erased-the-disk.md)
- [Two disks that were mounted late forked the metadata](late-mounts-fork-the-metadata.md)
- [A late request of transactions v1 acted on the producer's next transaction](late-request-acts-on-next-transaction.md)
- [A share group's late reset skipped jobs, and a late fetch freed held ones](late-requests-of-share-groups-pass.md)
- [The loss of controllers' disks deleted or stranded records that were intact on three brokers](lost-controller-disks.md)
- [A bad sector that held a disk's new key passed for a torn write, if the power failed just after the rise to level 3](lost-key-passes-for-a-torn-write.md)
- [A lower replication factor dropped the replica from which a corrupt batch was being repaired](lower-replication-factor-drops-a-repairs-source.md)
- [`hawser trust-clocks` deleted records that were seconds old by their timestamps and by right clocks](made-up-outage-overrules-timestamps.md)
- [The copy of the metadata kept a full disk from freeing its journal](metadata-copy-jams-a-full-disk.md)
- [A mirror deleted a share group's dead-letter topic from its configs](mirror-takes-a-groups-dead-letters-away.md)
- [A mirror took a start that Kafka could not tell for a deletion, and another kind of group for a successor](mirror-takes-an-untold-start-for-a-deletion.md)
- [A move between a leader's disks lost, doubled and reordered records, and freed held jobs](move-between-disks-harms-clients.md)
- [A waiting move dropped the last intact replica](move-drops-last-intact-replica.md)
- [Asking for a move to fewer replicas let one replica of three acknowledge writes](move-lowers-min-isr-at-once.md)
- [A consumer that had moved early skipped records once the source forgot its group](moved-consumer-loses-its-offsets.md)
- [A deleted topic's name could be used again while its cut-off holders still acknowledged writes to it](name-is-freed-beside-cut-off-holders.md)
- [A committed offset expired as soon as its topic's subscriber was briefly away](offset-expires-during-a-short-absence.md)
- [Old disks led while the intact ones were away](old-disks-lead-without-the-intact-one.md)
- [Restored controllers used offsets again that a single absent holder had gone on to commit](one-absent-holder-may-have-gone-on.md)
- [One flipped bit in the last replica ended its log, tore a transaction or doubled a retry](one-flipped-bit-costs-too-much.md)
- [A user could fence another's producer, or have its record acknowledged and dropped](one-user-harms-anothers-producer.md)
- [Unreadable sectors were tried again in only 100 places of a replica](only-some-bad-sectors-are-tried-again.md)
- [A confirmed outage deleted records that were young by their timestamps, if their stamp had lain in the future](outage-overrules-a-future-stamps-dates.md)
- [One producer's timeout closed its partition to all](overdue-write-closes-its-partition.md)
- [A paused broker made changes that their clients had abandoned](paused-broker-makes-abandoned-changes.md)
- [Requests on one connection took effect out of order](pipelined-requests-change-places.md)
- [Offsets expired early if a busy coordinator was replaced just after their topic's subscriber had left](postponed-epoch-expires-offsets-early.md)
- [A paused broker still made the change of a client that keeps its connection after a timeout](probe-passes-a-timed-out-change.md)
- [An unforced promotion believed a deposed leader of Kafka's](promotion-believes-a-deposed-leader.md)
- [An unforced promotion lost the offsets of a committed transaction](promotion-misses-pending-offsets.md)
- [An unforced promotion passes an idle copy that has lost records](promotion-passes-a-copy-that-lacks-records.md)
- [An unforced promotion passed a topic that the mirror's user could not see](promotion-passes-a-hidden-topic.md)
- [An unforced promotion lost what Kafka had acknowledged under `min.insync.replicas`](promotion-passes-a-kafka-under-min-isr.md)
- [An unforced promotion passed groups that it could not see](promotion-passes-unseen-groups.md)
- [A promotion skipped the jobs of a partition that was added at Kafka](promotion-skips-an-added-partition.md)
- [Raising min ISR after a salvage let a released replica lead, with no loss accepted](raised-min-isr-hides-a-forgotten-isr.md)
- [Batches stayed missing although their sector could be read again](readable-again-sector-stays-a-gap.md)
- [A sector of the journal that worked again was not read if its file's index was rebuilt meanwhile](rebuilt-index-forgets-a-bad-sector.md)
- [A record's value could pass for storage's own frames](record-passes-for-frames.md)
- [At feature level 2, recovery took a record's value for the journal behind a lost header](record-passes-for-the-journal-behind-damage.md)
- [Under restored controllers, replicas that had been released led, and used offsets again](records-committed-on-two-branches.md)
- [A recovery could forget a move that had been acknowledged](recovery-forgets-an-acknowledged-move.md)
- [A recovery forgot drains, an operator's placements, and that a standalone topic was to gain copies](recovery-forgets-drains-and-placements.md)
- [`hawser controller recover` passed over the newest copy at hand](recovery-passes-over-a-copy-at-hand.md)
- [After damage to the journal, recovery removed the segments that the lost part had named](recovery-removed-unnamed-segments.md)
- [A refused admin request was carried out in part, and then repeated whole](refused-request-is-carried-out-in-part.md)
- [A copy of a cluster that first ran `f8a60b92` deleted the original's objects](rehearsal-with-the-old-release-owns-the-store.md)
- [`remove-broker` removed the only complete replica, if a released one had once reported another gap](released-replicas-report-hides-a-gap.md)
- [`remove-broker` removed the only complete replica, and the status advised that as no loss](removal-ignores-the-gaps-of-others.md)
- [`remove-broker` removed the only complete replica if no other replica ran, and the active controller had no report of their gap](removal-misses-a-gap-while-no-replica-runs.md)
- [Restored controllers commit batches that an absent or removed holder had replaced](removed-rival-replaced-uncommitted-batches.md)
- [An intact disk counted as gone if the disk that it had replaced was mounted at its path](replaced-disk-makes-its-successor-gone.md)
- [A replica was cut back to a holder whose disk was older still](replica-cut-back-to-an-older-holder.md)
- [`remove-broker` removed the only complete replica after the one with a gap had restarted](restart-hides-a-gap-from-a-removal.md)
- [After a return to a backup, two topics shared a folder, and one deleted the other's objects](restore-deletes-another-topics-objects.md)
- [A restore followed its source's later expiry, hung when it was repeated, and forgot its losses](restore-has-no-fixed-plan.md)
- [A restore took what a copy of the cluster did for the original's history](restore-takes-a-rehearsals-history.md)
- [A restored topic expired records by the configs of its last upload](restore-takes-the-configs-of-the-last-upload.md)
- [Brokers deleted acknowledged topics when the controllers' metadata had gone back](restored-controllers-delete-topics.md)
- [A source that was restored from a backup took the copy's offsets and retention back with it](restored-source-takes-the-copys-offsets.md)
- [A restored source took the copy's rights, and its quiet partitions' offsets, back with it](restored-source-takes-the-copys-rights.md)
- [A resume on restored disks gives up what was uploaded after their backup](resume-gives-up-later-uploads.md)
- [Retiring a node's first disk took the controller's store with it](retired-disk-took-the-metadata.md)
- [The retry of a batch that an unclean election had given up was refused](retry-of-given-up-batch-refused.md)
- [A returning replica was cut if it had not noted that its further records were committed](returning-replica-cut-unseen.md)
- [`mirror reverse` deleted acknowledged records that it had not listed](reversal-deletes-unlisted-records.md)
- [`mirror reverse --accept-loss` deleted more than its plan had shown](reversal-gives-up-more-than-its-plan.md)
- [A reversal lost tombstones, the site's own configs, and a topic's protection](reversal-loses-tombstones-configs-and-protection.md)
- [A reversal could miss a fork if both histories were written within 2 s of starting from one backup](reversal-misses-a-fork-at-a-start.md)
- [A reversal did not list a transaction that the promotion had aborted](reversal-omits-an-aborted-transaction.md)
- [A reversal deleted an unlisted record of a restored site that had written its last record again](reversal-trusts-a-repeated-last-record.md)
- [A user who had been shut out deleted records through a broker that was cut off](revoked-user-deletes-records.md)
- [A replica's lost batches could go unreported, if a full disk wrote its uncommitted batches again](rewrite-hides-a-lost-tail.md)
- [The runbook for two histories of the metadata lost records](runbook-loses-one-of-two-histories.md)
- [A salvage did not wait for an unreadable disk that had the last copy of a change](salvage-passes-over-the-last-copy.md)
- [Records expired early if the controllers were restored from an older backup, and then from a newer one](second-restore-expires-records-early.md)
- [A setting that was acknowledged on full disks was undone, and records were deleted by the old one](setting-acknowledged-on-full-disks-is-undone.md)
- [A leader that was cut off started a group by its old configs](share-leader-goes-by-old-configs.md)
- [Restored controllers skip the records of a late holder that went on alone](skip-gives-up-a-lone-holders-records.md)
- [A damaged replica from before a purge of tombstones discards its old records before it has their replacements](stale-replica-discards-before-it-has-the-replacement.md)
- [A replica from before a purge of tombstones discarded the only intact copy of a batch](stale-replica-discards-for-a-damaged-source.md)
- [A deletion amid a change of stores made later records expire early](store-change-expires-records-early.md)
- [One stray `Recover` request made healthy controllers drop their logs](stray-recovery-empties-controllers.md)
- [Restored controllers used offsets again if their first leader was replaced before its first decision](successor-misses-a-restart-of-the-quorum.md)
- [What a broker wrote on waking from a suspension expired early, if it died before a controller answered it](suspended-broker-dies-unheard.md)
- [What a broker wrote on waking from a suspension expired early](suspended-broker-stamps-early.md)
- [A follower that woke from a suspension and died purged tombstones early](suspended-follower-purges-tombstones-early.md)
- [A disk counted as gone when its broker's mounts were swapped](swapped-mounts-pass-for-a-replaced-disk.md)
- [Turning tiering off after a move deleted records that the disks were told to keep](tiering-off-after-a-move.md)
- [An admin request that the network had held up on an open connection undid later changes](timed-out-change-arrives-on-an-open-connection.md)
- [One flipped bit in each checkpoint lost a whole disk](two-flipped-bits-lost-a-disk.md)
- [`elect-unclean --accept-loss` accepted whatever the loss was by then, not the one that was shown](unclean-election-is-not-tied-to-its-plan.md)
- [An unclean election chose a log that corruption had cut short over one that had the acknowledged record](unclean-election-prefers-a-cut-log.md)
- [`elect-unclean` gave up an acknowledged record for a later leader's unacknowledged ones](uncommitted-batches-outweigh-a-skip.md)
- [Other clients' unread answers used up a job's attempts](unread-answers-use-up-attempts.md)
- [One sector that could not be read failed its whole disk at every opening](unreadable-sector-failed-its-disk.md)
- [Records left all disks for a copy of the store that only one broker had, and a purge there counted as done](uploads-go-to-one-brokers-store.md)
- [KafkaJS's next write crossed the closure at an abort, and its retry lost records](write-crosses-the-closure-at-an-abort.md)
- [Writes were acknowledged in a journal file that had been deleted](writes-to-a-deleted-journal-file.md)

## Fixed: security

- [An abandoned grant undid a later revocation](abandoned-grant-undoes-a-revocation.md)
- [The audit log missed some denials and changes, and did not count all that it dropped](audit-log-has-holes.md)
- [Changing a stolen password left the thief connected](changed-password-leaves-the-thief.md)
- [The console's list of groups named members of a group that its user is denied](console-names-members-of-a-denied-group.md)
- [A broker that was cut off went on serving a user who had been shut out](cut-off-broker-serves-a-revoked-user.md)
- [A controller served users who had been deleted, or who belonged to a dropped history](cut-off-controller-serves-a-deleted-user.md)
- [Dead letters took no right to write, and no quota](dead-letters-need-no-right.md)
- [A deleted user could finish a half-done login over HTTP, at any later time](deleted-user-finishes-a-login.md)
- [A deleted user went on working behind a firewall that rejects connections, and at any cut-off node's console](deleted-user-works-behind-a-rejecting-firewall.md)
- [A denied change of a mirror left no denial in the audit log](denied-change-of-a-mirror-is-not-logged.md)
- [A Deny in Kafka's spelling did not shut out a certificate](deny-misses-a-certificate.md)
- [An expired certificate still got new connections, by resuming its TLS session](expired-certificate-resumes-its-session.md)
- [A user of the same topic could hold up another's transaction until it timed out](fellow-writer-holds-up-a-transaction.md)
- [A broker whose clocks had all stood still took a revoked user's writes](frozen-broker-serves-a-revoked-user.md)
- [A user could see another's new topic by guessing its id](guessed-topic-id-is-described.md)
- [A node that was killed lost the audit log's last lines](kill-loses-audit-lines.md)
- [A broker without logins that has missed the first ACL serves strangers over HTTP](leaseless-open-broker-serves-strangers.md)
- [A denial or a quota that the second site had lifted was still there after the way back](lifted-denial-outlasts-the-way-back.md)
- [`/metrics` took a password in the clear from any address](metrics-took-a-clear-password.md)
- [`hawser migrate` made a secured cluster's files readable by every user](migration-makes-private-files-public.md)
- [A mirror removed rights and quotas that it had not added](mirror-takes-the-clusters-own-rights.md)
- [A mirror's password lay readable on every node's disk, also after the mirror's deletion](mirrors-password-lies-on-every-disk.md)
- [Without a node secret, a mirror's password and key were readable on disk](mirrors-secrets-are-readable-without-a-node-secret.md)
- [A revocation was acknowledged although most brokers were cut off, and went on serving the user](most-brokers-miss-a-revocation.md)
- [A rule for certificates gave another name than in Kafka](name-rule-gives-another-user.md)
- [Guesses at the node secret were answered without limit](node-secret-is-guessed-without-limit.md)
- [A broker that was cut off could serve a revoked user for 10 s, if other brokers' old reports reached it late](old-reports-renew-the-access-lease.md)
- [One user could take all of a broker's share sessions](one-user-takes-all-share-sessions.md)
- [Beside listeners with logins, the clients of an open one were super users](open-listener-makes-super-users.md)
- [A node without logins served strangers until it had the metadata, although the cluster had ACLs](open-node-without-metadata-serves-strangers.md)
- [A producer from before logins, or before feature level 3, could be fenced by another user](producer-from-before-logins-is-fenced.md)
- [In data of feature level 2, a record can pass for the frames behind its own corrupt header](record-of-level-2-passes-for-frames-behind-damage.md)
- [A refused client certificate left no audit line](refused-certificate-is-not-audited.md)
- [Expired tokens hid guesses at the admin's password from the audit log](refused-logins-share-one-allowance.md)
- [A removed broker served a revoked user](removed-broker-serves-a-revoked-user.md)
- [A renewed certificate without its intermediate was taken, and shut every client out](renewal-without-its-intermediate.md)
- [A password that `kafka-configs.sh` had replaced or removed still worked over HTTP](replaced-password-works-over-http.md)
- [Files from before a cluster was secured stayed readable by all, and got the passwords' hashes](reused-files-stay-public.md)
- [A revocation was acknowledged while a broker that was cut off or paused still served the user](revocation-acknowledged-too-soon.md)
- [A right that was revoked during a failover came back with the first site](revoked-right-returns-after-a-reversal.md)
- [SCRAM told a stranger which users exist](scram-tells-which-users-exist.md)
- [A mirror's revocations, and repeated ones, did not wait for the lease](some-revocations-do-not-wait-for-the-lease.md)
- [A broker without its lease told some clients that a replaced password was right](stale-broker-calls-an-old-password-right.md)
- [A deleted user read records and deleted a topic at a broker that was starting](starting-broker-goes-by-old-users.md)
- [A stranger read records and deleted a topic at a starting broker without logins](starting-broker-serves-strangers.md)
- [A part of a certificate's subject became a super user](super-users-were-split-at-commas.md)
- [A broker whose machine had been suspended served a revoked user](suspended-broker-serves-a-revoked-user.md)
- [A broker whose clocks had all stood still showed a revoked user records that were written after the revocation](thawed-broker-shows-later-records.md)
- [Three wrong assumptions about tokens and their keys](token-library-mismatches.md)
- [A client whose own certificate was trusted could sign any user's name](trusted-client-signs-any-name.md)
- [One share session of unknown partitions shut out all others](unknown-partitions-fill-the-share-sessions.md)
- [A request that waited was answered under the rights that it came with](waiting-request-keeps-old-rights.md)

## Fixed: wrong answers

- [A restore took a share that was away, or a folder that it could not read, for lost objects](absent-store-passes-for-lost-objects.md)
- [The admin's commands stayed at a cut-off broker, and answered wrongly](admins-commands-stay-at-a-cut-off-broker.md)
- [Another producer's due sequence let a later batch in first](anothers-due-sequence-lets-a-later-batch-in.md)
- [`hawser status` says that a replica with nothing but its skip keeps acknowledged records, if two branches of the metadata had both skipped](bare-skip-passes-for-records.md)
- [An aborted record was exposed if its sector was read again just after an unclean election](batch-read-again-after-its-election-is-exposed.md)
- [A broken mirror looked healthy](broken-mirror-looks-healthy.md)
- [The chart's disruption budget forgot the fourth node](budget-forgets-the-fourth-node.md)
- [A busy partition's copy never expired anything](busy-copy-never-expires.md)
- [`hawser node --check` passed a disk that it had not read](check-passes-a-hung-disk.md)
- [`hawser cluster down` in a copy of a folder stopped the original](cluster-down-in-a-copy.md)
- [A lost commit marker counted as an abort, if its producer had since used many partitions and its coordinator had skipped offsets too](commit-counts-as-aborted-after-two-skips.md)
- [A commit was forgotten with its witness, if that left before any holder had reported](commit-forgotten-before-any-holder-reports.md)
- [A commit was still forgotten with its witness while a comparison waited for a holder](commit-forgotten-while-a-holder-is-awaited.md)
- [The controllers forgot a commit that every holder lacked, and its offsets were used again](commit-forgotten-with-its-witness.md)
- [A commit was acknowledged and then aborted, if its coordinator had lost a part of its transaction](commit-is-granted-for-a-forgotten-transaction.md)
- [The runbook's last commit showed a part of the transaction that had just been aborted](commit-of-the-rest-shows-an-aborted-part.md)
- [A torn transaction is shown in part if compaction has left a hole among its batches](compacted-hole-hides-a-torn-transaction.md)
- [Offsets that compaction had emptied stalled librdkafka, and got dead letters](compacted-offsets-are-acquired.md)
- [After an unclean election, a compacted partition's replicas can differ for good](compacted-replicas-differ-after-a-loss.md)
- [A topic config read back changed](config-reads-back-changed.md)
- [`flush.ms=banana` was accepted](config-without-effect-takes-any-text.md)
- [The console said that a topic beyond the largest 500 did not exist](console-denies-small-topics.md)
- [The console showed the bytes FF 00 just like the text `\xff\x00`](console-shows-bytes-as-text.md)
- [The console took what it could not see, or had no room for, as absent](console-takes-the-unseen-for-absent.md)
- [`hawser consume --group` skipped the start of a re-created topic, and committed that](consume-skips-the-start-of-a-namesake.md)
- [`hawser consume --until end` left out records without a warning, if a transaction ended as it started](consume-stops-short-in-silence.md)
- [`hawser controller add` advised a setting that would undo a change of address](controller-advice-has-an-old-address.md)
- [A mirror aborted a committed tombstone, if it misjudged how long it was behind](copy-aborts-a-purged-tombstone.md)
- [A copy kept a replaced value that its source had compacted away](copy-keeps-a-replaced-value.md)
- [A mirror misses a tombstone if `delete.retention.ms` is lowered and raised again while it is paused](copy-misses-a-brief-tombstone-retention.md)
- [In a copy, a transaction whose marker was lost took the outcome of its producer's next one](copy-misses-a-lost-marker.md)
- [A mirror committed an aborted transaction whose marker had been compacted away](copy-misses-a-purged-marker.md)
- [A copy shows the rest of a transaction that its Hawser source hides after a loss](copy-shows-a-torn-transaction.md)
- [A copy went on showing part of a transaction that its source had torn](copy-shows-what-its-source-has-torn.md)
- [A cut-off broker described configs and quotas that had been replaced](cut-off-broker-describes-replaced-settings.md)
- [A cut-off broker gave fatal errors after the promotion](cut-off-broker-refuses-a-promoted-topic.md)
- [A broker that was cut off served a deleted topic, even after a new one had taken its name](cut-off-broker-serves-a-deleted-topic.md)
- [An offset was used again if every holder's last write was damaged, and its outline was cut to what a crash could leave](cut-outline-hides-a-damaged-end.md)
- [The ban that had closed the first site outlasted the way back, and was called undone](cut-over-ban-outlasts-the-way-back.md)
- [Damage to the last writes before a power loss let an only replica use their offsets again](damage-after-a-power-loss-reuses-an-offset.md)
- [Damage to the last write on every holder, after a power loss, let its offset be used again](damage-on-every-holder-reuses-an-offset.md)
- [Damage to the last write of a full disk passed for a torn write](damaged-end-of-a-full-disk.md)
- [A damaged or blanked end of the journal passed for a torn write](damaged-end-passes-for-a-torn-write.md)
- [Damage at the end of both the journal and its outline passed for a torn write](damaged-outline-hides-a-damaged-end.md)
- [Under ACLs, librdkafka's admin client was told of a dead broker when it asked for all topics](dead-broker-is-listed-under-acls.md)
- [A dead broker stayed listed under an address that a live one had taken over](dead-broker-listed-beside-its-successor.md)
- [A delayed copy under the old login was stored again, long after its retry under the new one](delayed-copy-under-the-old-login.md)
- [A deleted offset came back after a change of coordinator](deleted-offset-returns-after-failover.md)
- [Offsets that the source had deleted came back at the promotion](deleted-offsets-return-at-a-promotion.md)
- [Deleted records returned after a recovery of the controllers](deleted-records-return-after-a-recovery.md)
- [A topic that the second site had deleted was back after a reversal, and no command named it](deleted-topic-returns-on-the-way-back.md)
- [A drained disk reads as not cordoned while no controller answers](drained-disk-reads-as-not-cordoned.md)
- [A recovery that was lost before its election passed for a change that would be undone](dropped-recovery-passes-for-a-lost-change.md)
- [A partition had two owners for a moment](early-acknowledgement-frees-a-partition.md)
- [An unclean election is demanded for a batch that the object store has, and calls it lost](election-calls-uploaded-records-lost.md)
- [Restored controllers used offsets again once an absent holder came back empty, or its follower was removed](emptied-rival-leaves-no-skip.md)
- [An emptied controller took another empty one's word, and the metadata forked](empty-controllers-vouch-for-each-other.md)
- [Restored controllers used offsets again if a broker that was back showed them only empty disks](empty-disk-passes-for-a-heard-broker.md)
- [A move that was ending was shown as stalled, with no reason](ending-move-is-called-stalled.md)
- [After a producer's expiry its retry was stored twice, and its fenced epoch wrote](expired-producer-forgotten.md)
- [A replaced static member was told EOF, and had its successor disconnected](fenced-static-member-disconnects-its-successor.md)
- [A flipped bit in one frame's header hid other batches from a salvage](flipped-bit-hides-batches-from-a-salvage.md)
- [A follower that has not heard of tiering tells its local start as the log's](follower-takes-a-local-start-for-the-logs.md)
- [A forced promotion can show a part of a transaction](forced-promotion-tears-a-transaction.md)
- [A committed transaction was hidden in a partition that lost its marker, if the coordinator had forgotten that partition](forgotten-commit-counts-as-aborted.md)
- [A commit that its coordinator had lost was aborted in the partitions that its markers had not reached](forgotten-commit-ends-in-two-ways.md)
- [A restore took a folder whose purge was forgotten for a live topic](forgotten-purge-leaves-a-namesake.md)
- [A lost commit marker counted as an abort, if its producer had since used many partitions and got a new producer id](former-ids-commit-counts-as-aborted.md)
- [A member committed an offset for a partition that it had handed over](former-owner-commits-after-handover.md)
- [A former owner's transaction was committed beside the next owner's](former-owner-commits-its-transaction.md)
- [A full disk passed for damaged if its file system copies on write](full-copy-on-write-disk-passes-for-damaged.md)
- [A full disk keeps the gap of a sector or a file that can be read again](full-disk-keeps-a-healed-gap.md)
- [A disk that was upgraded while full passed for damaged](full-disk-passes-for-a-cut-outline.md)
- [After a batch of `__transaction_state` was given up, the next transaction could decide a forgotten one](given-up-batch-let-a-transaction-decide-another.md)
- [A batch that was given up came back on a follower that could read it again](given-up-batch-returns-on-one-replica.md)
- [A reader saw the rest of a committed transaction of which a batch was given up](given-up-batch-tears-a-transaction.md)
- [A marker that was given up stays on a follower that had kept its header, so `hawser verify` fails](given-up-marker-stays-on-a-follower.md)
- [`hawser move` said "Done" of a move that was given up](given-up-move-called-done.md)
- [`hawser rebalance` said "Done" although none of its moves had arrived](given-up-rebalance-called-done.md)
- [The retry of a given-up batch set an archived producer's sequence back, and its next retry was stored twice](given-up-retry-sets-back-an-archived-sequence.md)
- [One record without a key got its whole batch called invalid](good-records-called-invalid.md)
- [A consumer that moved to the copy and back got a stale offset](group-goes-on-at-both-sites.md)
- [`hawser group list` left out the groups of an offline partition, and said nothing](group-list-hides-offline-coordinators.md)
- [A slow controller handed over to one that needed another slow disk for its majority](handover-to-a-slow-majority.md)
- [A disk that hung while it was idle or full was never noticed](idle-or-full-disk-hangs-unnoticed.md)
- [A recovery that a restart had interrupted passed for a change that would be undone](interrupted-recovery-passes-for-a-lost-change.md)
- [A follower that jumped forgot what only its leader had archived of a producer](jump-overwrites-an-unarchived-producer.md)
- [kafka-python 3 reported the commit of a transaction that had been aborted](kafka-python-3-reports-a-commit-that-it-never-sent.md)
- [One of Kafka's settings got a hint that means something else](kafka-setting-gets-a-wrong-hint.md)
- [On a compacted topic, KafkaJS was shown aborted records and missed committed ones](kafkajs-sees-aborted-records.md)
- [A retry was refused as out of order, by a search that was older than a truncation](kept-search-outlives-a-truncation.md)
- [`hawser transaction list` said "unknown" of outcomes that the coordinator had](known-outcome-is-listed-as-unknown.md)
- [A late add opened a transaction at a coordinator that had returned](late-add-passes-a-coordinator-that-has-returned.md)
- [A late OffsetCommit undid a rewind, if it was sent to a broker that later became the coordinator](late-commit-undoes-a-rewind.md)
- [A late OffsetCommit undid a transaction's offset, or a deletion](late-commit-undoes-a-transaction-or-a-deletion.md)
- [Late commits on a closed connection took effect, if the first did not go back](late-commits-that-go-forward.md)
- [An aborted transaction's offsets join the next one if a KafkaJS application sent them twice and both copies are late](late-copies-far-apart-pass-for-a-repeat.md)
- [A late EndTxn of version 0 or 1 ended the next transaction, if it was sent to a broker that later became the coordinator](late-end-of-an-old-version-is-trusted.md)
- [A late first batch entered a new topic of the same name](late-first-batch-enters-a-namesake.md)
- [A late heartbeat gave a partition two owners](late-heartbeat-gives-a-partition-two-owners.md)
- [A late JoinGroup spoke for a member that had joined again since](late-join-speaks-for-a-member.md)
- [A late OffsetCommit set an offset back if its client was no member, or its coordinator had returned](late-offset-commit-is-not-recognised.md)
- [A member's late OffsetCommit set its offset back](late-offset-commit-sets-offset-back.md)
- [An aborted transaction's write joined the next one if it arrived late twice on one connection](late-write-sent-twice-is-taken.md)
- [A re-created topic took a later batch first](later-batch-passes-a-refused-one.md)
- [At feature level 2, a controller that loaded a snapshot could serve a late repeat again](level-2-snapshot-forgets-requests.md)
- [A Metadata request that named a deleted topic could be answered without a row for it](listing-answers-a-request-by-name.md)
- [A log start offset was shown, and acted on, a moment before the brokers had stored it](log-start-is-shown-before-it-is-stored.md)
- [An error message or a quota that quoted a very long name could not be encoded](long-name-cannot-be-encoded.md)
- [An aborted transaction was committed with the next, if its marker was lost and its producer used many partitions](lost-marker-of-a-forgotten-partition.md)
- [A retry was stored twice if its leader had lost both files of a page of expired producers](lost-page-doubles-a-first-batch.md)
- [A lost page of the producers' archive could double a batch, or let a fenced epoch write](lost-page-lets-a-first-batch-in.md)
- [Restored controllers used offsets again, depending on the order in which an emptied holder and the others came back](lost-rival-is-forgotten-early.md)
- [A producer whose transactional id was lost altogether was not fenced](lost-transactional-id-is-not-fenced.md)
- [`may-stop` and `/ready?in-sync` allowed stops that caused an outage](may-stop-allows-an-outage.md)
- [A twin that a full disk had given up was logged as corruption](missing-twin-called-corruption.md)
- [The status blamed the network for a move whose source had not answered for seconds](move-blames-the-network-by-an-old-reply.md)
- [A mirror that was created anew could keep a denial that its source lifted](new-mirror-keeps-a-lifted-denial.md)
- [After 1,023 re-creations of topics, a new producer's first batch was taken on trust at any sequence](newcomer-counts-as-older-than-its-topic.md)
- [A delayed batch or an old retry was appended after its producer had changed its login](no-login-fences-another.md)
- [A replica that had lost its last records gave their offsets to others](offsets-refilled-after-a-crash.md)
- [A retry whose original had left memory got another append time after a change of the timestamp type](old-retry-goes-by-the-present-timestamp-type.md)
- [A retry from before the last five batches was refused, although the batch was stored](old-retry-not-recognised.md)
- [One file made a bare mount point a new disk, and `hawser init` wrote one](one-file-makes-a-bare-mount-point-a-disk.md)
- [An unclean election hid at most 1,000 torn transactions of a partition](only-a-thousand-torn-transactions-are-hidden.md)
- [`hawser elect-unclean` counted too few lost records if two branches of the metadata had both skipped](other-branchs-skip-hides-lost-records.md)
- [A look that had begun for one mirror changed the next mirror of that name](outdated-look-changes-the-next-mirror.md)
- [After a reversal, a pattern consumer reads the topic that was set aside](pattern-consumer-reads-a-replaced-topic.md)
- [A paused broker denied a write by its old ACLs](paused-broker-denies-a-granted-write.md)
- [`hawser remove-broker --plan` leaves two small traces in the active controller](plan-of-remove-broker-leaves-traces.md)
- [A move of a leader doubled the records of producers without idempotence](planned-change-of-leader-doubles-records.md)
- [While a transaction was open, `consume` and `group reset` used another offset than the one asked for](positions-stop-at-an-open-transaction.md)
- [KafkaJS's aborted write passed the probe, and joined the next transaction](probe-passes-an-aborted-write.md)
- [In a re-created topic, transactions took 5 s, an abort killed librdkafka, and a batch passed the first](probes-harm-producers-in-a-re-created-topic.md)
- [`hawser produce` misread a file from Windows](produce-misreads-a-file-from-windows.md)
- [A producer whose archived state every replica had lost was believed](producer-without-a-trace-is-believed.md)
- [A restore that had been promoted halfway was called whole](promoted-restore-is-called-whole.md)
- [A move from Kafka left share groups behind without a word](promotion-leaves-share-groups-unnamed.md)
- [A promotion did not say all that may be missing](promotion-understates-its-loss.md)
- [Behind a proxy that hid a closure, some clients' late requests passed the probe](proxy-answers-the-probe.md)
- [A quota turned accepted jobs into dead letters](quota-turns-jobs-into-dead-letters.md)
- [The status promised a rebuild that could not happen](rebuild-promised-with-nowhere-to-go.md)
- [A transaction counted as aborted if its marker was lost together with the producer state](rebuilt-state-aborts-an-unmarked-transaction.md)
- [Restored controllers used offsets again once an absent holder was removed](removed-rival-leaves-no-skip.md)
- [An unclean election exposed an aborted record that had been repaired while the producer state was rebuilt](repair-behind-the-scan-exposes-aborted-records.md)
- [An acceptance that was reported as refused took effect](repeated-acknowledgement-is-refused.md)
- [Deleted topics came back, because a repeated request was applied twice](repeated-request-is-applied-twice.md)
- [Repeats before a move vouched for a late EndTxn after it](repeats-before-a-move-vouch-for-a-late-end.md)
- [The manual's reset of a new share group locked its workers out](reset-makes-a-consumer-group.md)
- [`hawser group reset --to TIME` could pass a record that was dated after that time](reset-to-a-time-passes-a-record.md)
- [A restore tore transactions after an outage of the controllers, and across topics](restore-believes-late-stamps.md)
- [A restore shows a transaction in one partition, and lacks it in another](restore-is-not-atomic-across-partitions.md)
- [A restore lacked the partitions that an idle topic had gained](restore-lacks-added-partitions.md)
- [A restore brought back deleted records or replaced configs, or refused a sound store](restore-misjudges-the-last-manifest.md)
- [After every node went back to an older image, `hawser restore` silently skipped uploaded records](restore-mixes-two-histories.md)
- [A restore past a damaged object showed half of a transaction](restore-past-damage-shows-half-a-transaction.md)
- [A restore went on with another topic that had been given its name](restore-resumes-another-topic.md)
- [`hawser restore NAME` silently took another cluster's topic of that name](restore-takes-a-namesake.md)
- [Restored controllers forgot in silence that a torn transaction was hidden](restored-controllers-forget-a-hidden-transaction.md)
- [A mirror overlooks that its source was restored from a backup, if the copy's last batch is written there again](restored-source-ends-in-the-same-batch.md)
- [After a promotion, records that were copied from a Hawser were kept for up to a second term of retention](retention-restarts-at-a-promotion.md)
- [A retry got another append time after its topic's timestamp type had changed](retry-goes-by-the-present-timestamp-type.md)
- [A retry was not told its append time](retry-loses-its-append-time.md)
- [A retry got a final error after its topic's settings had changed](retry-refused-after-settings-change.md)
- [A retry was stored twice if its producer had a new login](retry-under-a-new-login-is-stored-twice.md)
- [After a reversal, a waiting client created the replaced topic anew](reversed-topic-is-created-anew-by-a-client.md)
- [Four recipes left out a step or a warning, and a log line blamed a suspension that had not happened](runbooks-leave-out-steps.md)
- [A running `hawser consume` or `hawser produce` never learned that its topic had grown](running-commands-miss-new-partitions.md)
- [A salvage forgot a skip, and `hawser elect-unclean` then deleted records that it did not name](salvage-forgets-a-skip.md)
- [After a salvage, a truthful `hawser resume` used offsets again](salvage-lists-a-former-holder.md)
- [Of five controllers, a salvage could race an election, and the metadata forked](salvage-races-an-election.md)
- [Setting the same password again called it wrong in logins that were under way](same-password-is-called-wrong.md)
- [sarama was told for good that its offsets were unstable](sarama-is-told-that-offsets-are-unstable.md)
- [Brokers passed on the answers of a second cluster](second-cluster-answers.md)
- [The second of two late commits set an offset back at a coordinator that had returned](second-late-commit-sets-an-offset-back.md)
- [A second restore gave two producers one id](second-restore-hides-committed-records.md)
- [The second retry of a given-up batch was refused, although the first had stored it](second-retry-of-a-given-up-batch-refused.md)
- [A second reversal dropped the first one's groups](second-reversal-drops-groups.md)
- [A crash just after an unclean election left transactions open for good](second-skip-leaves-transactions-open.md)
- [After two skips in a coordinator's log, the next transaction decided one whose record the second had lost](second-skip-reuses-a-serial.md)
- [A second mirror of the same name reported the first one's topics as missing](second-wave-reports-a-false-loss.md)
- [A leader did not learn of a reset or a deletion, nor a new coordinator of its locks](share-leader-misses-resets.md)
- [Restored controllers skipped the records of a late holder whose new follower was emptied or absent](skip-gives-up-a-late-holders-records.md)
- [A committed transaction was aborted in a partition that had lost its marker and five later aborts](skipped-commit-takes-a-later-abort.md)
- [After a skip that lost records, a transaction could take the next one's outcome](skipped-marker-joins-two-transactions.md)
- [An unclean election counted skipped offsets as records](skipped-offsets-counted-as-records.md)
- [A planned change of leader doubled records if commits were slow](slow-hand-over-doubles-records.md)
- [Two damaged replicas do not repair one another if one has purged tombstones beyond where the other has been compacted](stale-and-purged-replicas-do-not-repair-one-another.md)
- [A broker without its lease called the right password wrong](stale-broker-calls-a-right-password-wrong.md)
- [A stand-in marker committed a transaction whose record an unclean election had lost](stand-in-commits-a-lost-transaction.md)
- [`hawser status` called an election due that waited for a dead disk](status-calls-a-waiting-election-due.md)
- [`hawser status` can say Healthy while a node still has a controller's old address](status-is-healthy-amid-a-change-of-address.md)
- [For a few seconds after a start, the status is healthy although a partition's only replica has a gap](status-learns-of-a-gap-seconds-late.md)
- [A graceful stop of a partition's only replica doubled records](stopping-only-replica-doubles-records.md)
- [A consumer that had never committed showed a lag of 0](stuck-new-group-shows-no-lag.md)
- [A commit was acknowledged and aborted, if its coordinator had lost a part of its transaction and no leader showed that in time](survey-misses-a-forgotten-transaction.md)
- [After an unclean election, turning tiering off and on set the earliest offset back](tiering-again-after-a-loss.md)
- [A timely commit was refused as late, and sarama dropped it in silence](timely-commit-is-refused-as-late.md)
- [A topic's page said that every replica was in sync, above one that was moving in](topic-page-hides-its-move.md)
- [A transaction of which a batch was given up was shown if its commit had no marker yet, or if lost headers left doubt](torn-transaction-is-not-always-hidden.md)
- [A transaction that an unclean election tore kept its uploaded part](torn-transaction-keeps-its-uploaded-part.md)
- [A transaction of which a batch was given up can still be shown in part](torn-transaction-shows-in-other-partitions.md)
- [Two processes shared a range of producer ids after the controllers had forgotten a broker's start](two-processes-share-a-range-of-producer-ids.md)
- [A partition forgot transactional producers, once 147,456 had expired there](unarchived-producers-are-forgotten.md)
- [An unclean election took the earliest offset below an acknowledged DeleteRecords](unclean-election-takes-earliest-offset-back.md)
- [`hawser group list` showed a lag of 0 that it did not know](unknown-lag-shown-as-zero.md)
- [A replica could serve an aborted record that its leader's list of aborted transactions left out](unlisted-abort-is-served.md)
- [A batch that was too large to decompress counted as empty](unreadable-batch-counts-as-empty.md)
- [A transaction that the store had whole was listed as in doubt, and still showed once it was aborted](uploaded-transaction-is-in-doubt.md)
- [`hawser verify` could miss a replica's deleted value, if the others purged its tombstone during the run](verify-asks-only-the-newest-holder.md)
- [`hawser verify` said that replicas differed which had only compacted while it read them](verify-blames-compaction.md)
- [`hawser verify` fails after a torn transaction in a compacted topic is aborted and a replica is added](verify-counts-hidden-records.md)
- [`hawser verify` said that all agree although a replica of a compacted topic lacked a key's latest record](verify-misses-a-lost-latest-record.md)
- [`hawser verify` overlooked a lost marker, or another producer or leader epoch, on a compacted topic](verify-misses-a-lost-marker.md)
- [`hawser verify` passed a copy whose configs, groups or rights differed from its source's](verify-misses-configs-and-groups.md)
- [`hawser verify` passed although the committed manifest was missing](verify-passes-a-missing-manifest.md)
- [`hawser verify` checked only the first object if the newest was lost](verify-stops-at-the-first-object.md)
- [A transactional write was appended after its abort marker, if its search of the log took that long](write-is-appended-after-a-search-and-its-marker.md)
- [Records that the source took after a promotion went unnoticed](writes-after-a-promotion-go-unnoticed.md)

## Fixed: stalls, crashes and other broken promises

- [One hole kept a journal file from being reused](a-hole-keeps-a-journal-file-from-being-reused.md)
- [An abandoned `hawser controller recover` could still start a recovery](abandoned-consent-starts-a-recovery.md)
- [A mass reconnect with PLAIN locked the fleet out](abandoned-logins-keep-everyone-out.md)
- [The reads of clients that had gone held up all others](abandoned-reads-hold-up-a-disk.md)
- [An abandoned request could open a disk or create a mirror](abandoned-request-opens-a-disk.md)
- [A compacted topic's list of aborted transactions only grew](aborted-transactions-pile-up.md)
- [Listing all ACLs held up writes for one long step](acls-listed-in-one-step.md)
- [Writes stopped for want of a broker that reached every controller but the active one](active-controller-misses-a-needed-broker.md)
- [Disks that were added to filling brokers stayed empty](added-disks-stay-empty.md)
- [After two salvages, a partition waited needlessly for a dead disk](added-replica-does-not-vouch.md)
- [Large admin requests could pile up at the controller](admin-requests-pile-up-at-the-controller.md)
- [A rolling restart killed aiokafka's transactional producers far more often than under Kafka](aiokafka-dies-on-a-stopped-broker.md)
- [aiokafka is refused for good after a write that its user was denied](aiokafka-refused-after-a-denial.md)
- [aiokafka was refused for good if the leader changed right after a batch that was too large](aiokafka-refused-after-change-of-leader.md)
- [aiokafka was refused for good after a batch that was too large](aiokafka-refused-for-good.md)
- [Another team's group broke `hawser group list`](another-teams-group-breaks-group-list.md)
- [A new replica of a partition with 12 million producers took 72 s to start](archive-is-sent-a-page-a-tick.md)
- [After a billion archived producers, a broker's fullest partitions took no new ones](archived-producers-fill-their-budget.md)
- [A move did not end while producers were archived more often than their state could be sent](archiving-restarts-a-jump-for-ever.md)
- [A backfill crawled through offsets that compaction had emptied](backfill-crawls-through-removed-offsets.md)
- [After a move or a repair, records outlived their retention by up to as long again](backfill-postpones-retention.md)
- [A bare mount point that the node may write to passes for a new disk](bare-mount-point-passes-for-a-new-disk.md)
- [One broken link kept a coordinator loading](broken-link-keeps-coordinator-loading.md)
- [One broken link left transactions open, and visible in only some of their partitions](broken-link-leaves-transactions-open.md)
- [A broken link stopped transactions once all controllers were down](broken-link-without-controllers.md)
- [librdkafka was not told of a broker that died while its request for many topics waited](broker-dies-while-metadata-waits.md)
- [A healthy broker sent its clients away if the brokers with the next ids had died with the controllers](broker-judges-by-the-first-that-it-asks.md)
- [A broker that missed the controllers' last entry described no configs while they were down](broker-that-is-behind-describes-no-configs.md)
- [Two brokers that were left behind together kept their clients](brokers-left-behind-together-keep-their-clients.md)
- [A broker that is left behind together with most others keeps its clients](brokers-left-behind-with-most-others.md)
- [Busy cores slow a move](busy-cores-slow-a-move.md)
- [A saturated disk filled with expired records](busy-disk-fills-with-expired-records.md)
- [A partition stayed without a leader if its move was called off during a comparison](called-off-move-leaves-no-leader.md)
- [After a salvage, cancelling a move could leave its partition waiting for an operator](cancelled-move-drops-a-voucher.md)
- [A change of stores brought back the objects of a topic that was deleted meanwhile](change-of-stores-brings-objects-back.md)
- [A cluster whose disks were replaced, or one of them copied for the upgrade, deleted no objects](changed-disks-stop-the-deletion-of-objects.md)
- [The Helm chart restarted two nodes at once](chart-restarts-two-nodes-at-once.md)
- [`hawser node --check` passed a port below 1024 that the node could not bind](check-passed-a-low-port.md)
- [`hawser node --check` passed a node that could not start](check-passed-a-node-that-could-not-start.md)
- [`hawser node --check` passed values so large that the node panicked](check-passed-values-that-overflow.md)
- [On a saturated disk, checkpoints starved repairs and moves](checkpoints-starve-a-repair.md)
- [A clean restart of the cluster skipped offsets, if one replica had been released while it stopped](clean-restart-skips-beside-a-released-replica.md)
- [Client ids escaped a coordinator's memory budget](client-ids-escape-the-budget.md)
- [A change of configs can fail another process's aiokafka admin client](closing-ahead-fails-another-aiokafka-admin.md)
- [A running broker can kill an aiokafka producer whose client id does not begin with `aiokafka`](closure-kills-aiokafka.md)
- [The guard against late commits dropped timely ones](closures-drop-timely-commits.md)
- [Two batches with one fingerprint crashed every broker](colliding-retry-kills-brokers.md)
- [Over TLS, a command died without a word after a broker's restart](command-dies-at-a-failover-over-tls.md)
- [Promotions, restores and reversals failed at ordinary sizes](commands-for-a-disaster-outgrow-their-requests.md)
- [A commit of every offset read was refused whole during a revocation](commit-is-refused-whole-at-a-revocation.md)
- [Each pass of compaction put off the expiry of records that were stamped in the future](compaction-puts-off-expiry.md)
- [A replica that had every record was not elected](complete-replica-not-elected.md)
- [Repeated changes of large configs grew a controller by gigabytes](config-changes-fill-controller.md)
- [An `accept_loss` that was left in a file consented to another loss](consent-fits-another-loss.md)
- [A librdkafka consumer read nothing if its coordinator moved just after an assignment](consumer-stalls-when-coordinator-moves.md)
- [Consumers that replayed history almost stopped a repair](consumers-starve-a-repair.md)
- [A controller on a full file system stops once it has used up the space that it set aside](controller-outgrows-its-ballast.md)
- [`hawser controller add` with a broker's id cut that broker off, even after it was called off](controller-with-a-brokers-id.md)
- [One heartbeat converted a classic group into gigabytes](converting-a-group-takes-gigabytes.md)
- [Copies are slow on a fast device that several brokers share](copies-are-slow-on-a-shared-fast-device.md)
- [A copy of a disk displaced the original, and a mistyped path became a disk](copy-of-a-disk-displaced-it.md)
- [A copy took scarce cores from live writes](copy-takes-scarce-cores.md)
- [A holder that was cut off kept the lead, if the others crashed with a batch of an epoch that it lacked](cut-off-holder-keeps-the-lead.md)
- [A leader that lost its links evicted both followers, and refused writes](cut-off-leader-evicts-its-followers.md)
- [A cut-off leader led alone for good, if its successor crashed at once](cut-off-leader-forgets-its-commit-bound.md)
- [A producer kept retrying at a leader that was cut off, and never looked for its successor](cut-off-leader-keeps-a-retrying-producer.md)
- [One cut-off bootstrap broker kept new KafkaJS clients out of the cluster](cut-off-seed-keeps-kafkajs-out.md)
- [A controller that the brokers could not reach took over, and stayed](cut-off-standby-stays.md)
- [`--acls` copied the ban that closed the source, so applications were refused after the promotion](cut-over-ban-is-copied.md)
- [A full disk with a damaged journal did not open, if its standby file was used up](damaged-full-disk-does-not-open.md)
- [Records were kept longer if the cluster time went back twice](date-outlives-a-second-restore.md)
- [A broker's restart or death could hang librdkafka's transactions and consumers](dead-broker-leaves-metadata-at-once.md)
- [A dead broker that was listed under a live one's address hung kcat](dead-broker-under-a-live-address.md)
- [The dead letter of a large record stopped its share group](dead-letter-outgrew-its-topic.md)
- [Dead letters of large compressed jobs stopped the cluster](dead-letters-stop-the-brokers.md)
- [A dead group member stayed while coordinators kept changing](dead-member-outlives-coordinator-changes.md)
- [A broker that stopped hearing the active controller just as it registered stayed out](deaf-broker-keeps-registering.md)
- [Requests that waited took far more memory than they were charged for](decoded-requests-escape-the-budget.md)
- [While the controllers were down, DeleteRecords stalled Kafka Streams at a rebalance](delete-records-stalls-streams-without-controllers.md)
- [`hawser verify` compared no topic of a mirror whose source had deleted one](deleted-source-topic-stops-verify.md)
- [A DeleteGroups of 130,000 names helped to get a flooded broker fenced](deleting-many-groups-makes-a-long-step.md)
- [Many large DescribeConfigs held up all writes](describing-configs-holds-up-writes.md)
- [Batches that were too large to keep escaped every quota](discarded-batches-escape-the-quota.md)
- [A disk that has just been opened can count as full for two seconds](disk-counts-as-full-before-its-first-credit.md)
- [A disk without a free byte was not compacted if each segment had a live record](disk-without-a-free-byte-is-not-compacted.md)
- [Two histories of the metadata that both changed topics cannot be joined](diverged-metadata.md)
- [One send of KafkaJS failed if its transactional id went dormant after an abort](dormant-id-fails-a-send-of-kafkajs.md)
- [The test of a drain whose broker is removed could see the drain succeed](drain-test-races-the-removal.md)
- [After a clean restart with one dead broker, a partition stayed offline for 10 s more than it had to](election-waits-after-the-last-other-broker.md)
- [Deleting a topic does not free a full disk if uncommitted batches that exceed a journal file are spread over many](emergency-file-runs-out.md)
- [A disk that was emptied and swapped was taken for one that had not opened](emptied-and-swapped-disk.md)
- [A broker with emptied disks let restored controllers commit a change that had been replaced](emptied-broker-ends-the-wait-for-a-witness.md)
- [A copy that has never had a record does not report those that expired before they were copied](empty-copy-passes-expired-records.md)
- [A journal file of size zero crashed its broker at every start](empty-journal-file-crashed-the-broker.md)
- [Changes of users and ACLs timed out while most brokers were down, once the active controller had changed](ended-brokers-hold-up-access-changes.md)
- [A process aborted if it exited while a thread began its first TLS handshake](exit-aborts-during-a-handshake.md)
- [A client that feigned a saturated link kept new producers out](feigned-jam.md)
- [A Fetch that named no partition waited](fetch-of-no-partitions-waits.md)
- [After a move of a compacted partition, consumers read nothing from it](fetch-stuck-in-removed-offsets.md)
- [Four clients together could keep all others' large requests waiting](few-clients-take-the-request-budget.md)
- [KafkaJS's first `sendOffsets` failed on a new cluster](first-offsets-of-kafkajs-fail.md)
- [A consumer of @platformatic/kafka died at a change of leader](follower-refused-a-fetch-without-a-rack.md)
- [After a salvage a leader ignored one broker for good](follower-with-a-lower-epoch-is-ignored.md)
- [After a salvage a leader ignored a broker that had been given its old epoch again](follower-with-the-same-epoch-is-ignored.md)
- [Once a cluster had been taken for a copy, each lost upload hid earlier objects](fork-mark-is-permanent.md)
- [While a large cluster is founded, a controller can warn of lost decisions](founding-warns-of-lost-decisions.md)
- [franz-go was taken for KafkaJS, and its transactions failed](franz-go-taken-for-kafkajs.md)
- [A copy on full disks never freed them](full-copy-never-frees-its-disks.md)
- [A full file system stopped a controller whose metadata grew, or that could not overwrite in place](full-copy-on-write-controller.md)
- [A full disk does not compact a segment whose live records exceed its free space](full-disk-cannot-copy-a-large-segment.md)
- [A full disk put retention off by an hour](full-disk-delays-retention.md)
- [Deleting a topic did not free a disk that had no space left at all](full-disk-has-no-room-to-sort.md)
- [A full disk kept deleted records that were under an eighth of its journal](full-disk-keeps-small-deletions.md)
- [A disk that was full of replaced records was never compacted](full-disk-never-compacts.md)
- [On full disks the command line's deletions and moves never took effect](full-disks-hold-back-a-refusal.md)
- [A partition whose disks were full could not move to the brokers that were added for it](full-disks-keep-added-brokers-out.md)
- [While all disks hover at full, nearly all partitions change leader every few seconds](full-disks-trade-leaders.md)
- [A follower that filled with replaced records after a gap stayed full](full-follower-compacts-nothing-after-its-gap.md)
- [An empty disk that was full when it was first opened stayed offline](full-new-disk-stays-offline.md)
- [A full XFS could take every disk on it offline](full-xfs-overflows-the-free-space.md)
- [Deleting a topic does not free a full disk on which thousands of gaps are found](gaps-keep-a-disk-full.md)
- [Answers that were still being gathered were charged to no budget](gathered-answers-escape-the-budgets.md)
- [The generator waited two request timeouts for a frozen broker](generator-waits-twice-for-a-frozen-broker.md)
- [A test of the benchmark failed now and then in a figure's last digit](generators-disagree-in-the-last-digit.md)
- [Long group ids made one scrape of `/metrics` take hundreds of megabytes](group-names-blow-up-metrics.md)
- [A `--groups` pattern other than names or `PREFIX.*` needed Describe on `*`](group-pattern-needs-describe-on-all.md)
- [A large static group that restarted exhausted its coordinator](group-records-without-back-pressure.md)
- [A stranger's TLS handshakes on the peer port got a broker fenced](handshakes-on-the-peer-port-hold-up-heartbeats.md)
- [A transaction stays open in the copy of a repartition topic if the source has purged fewer offsets than there are open transactions](hole-is-too-small-for-a-copys-transactions.md)
- [One user's long names could get everybody's listings of groups or transactions refused](huge-listing-is-refused.md)
- [One controller with a hung disk kept the other two from electing a leader](hung-controller-blocks-elections.md)
- [A controller whose disk hung was reported as healthy](hung-controller-looks-healthy.md)
- [A hung disk could not be replaced without a restart](hung-disk-cannot-be-replaced.md)
- [A hung disk filled its broker's memory](hung-disk-fills-memory.md)
- [One hung disk stopped writes to its broker's other disks](hung-disk-fills-the-admission-window.md)
- [Disks that hung together on three brokers excused each other](hung-disks-excuse-each-other.md)
- [A disk that hung while it was opened could not be replaced without another restart](hung-opening-cannot-be-replaced.md)
- [A share that hung took ever more of a broker's memory](hung-share-fills-memory.md)
- [A nearly empty coordinator refused everybody as full](idle-coordinator-says-it-is-full.md)
- [Idle members with a backlog starved other teams' share groups](idle-share-members-starve-others.md)
- [Flink's exactly-once sink filled the transaction coordinators within days](idle-transactional-ids-fill-a-coordinator.md)
- [The container image could use no bucket](image-cannot-use-a-bucket.md)
- [A client that gave up before its request's own timeout never heard how a long search ended](impatient-client-never-hears-of-a-long-search.md)
- [A client could create an internal topic beyond the limits, which nobody could delete](internal-topic-escapes-the-limits.md)
- [`POST /admin` took a group's name that broke Java's admin client for everybody](json-takes-an-endless-group-name.md)
- [An admin client of kafka-python 2 cannot ask about a group if its client id begins with `kafka-python-producer`](kafka-python-2-admin-passes-for-a-producer.md)
- [kafka-python 2.2 and 2.3 hung when they sent offsets after an abort](kafka-python-2-hangs-after-an-abort.md)
- [kafka-python's admin client could not delete or alter a group's offsets](kafka-python-does-not-repeat-a-change-of-offsets.md)
- [KafkaJS could not commit at a new coordinator that an earlier transaction had written to](kafkajs-cannot-commit-at-a-new-coordinator.md)
- [KafkaJS's commit failed if its coordinator left a broker and returned to it](kafkajs-commit-fails-when-coordinator-returns.md)
- [An idempotent KafkaJS producer failed every send for good](kafkajs-fails-every-send.md)
- [KafkaJS could not send offsets after an abort or a change of coordinator](kafkajs-offsets-fail-after-an-abort.md)
- [KafkaJS was refused for good after one failed send](kafkajs-refused-for-good.md)
- [KafkaJS with a rack read nothing for five minutes after its follower had gone](kafkajs-stays-with-a-follower.md)
- [A broker that restarted while the token issuer was down took its leaders back, and admitted no token](keyless-broker-leads.md)
- [A copy halted when Kafka's compaction dropped records without a key](keyless-records-stop-a-copy.md)
- [One large batch slowed every writer of a nearly full disk](large-batch-slows-a-nearly-full-disk.md)
- [A large batch was never delivered in a busy fetch session](large-batch-starves-in-session.md)
- [Creating one huge topic held up writes for one long step](large-changes-and-listings-take-one-step.md)
- [A record that its topic allowed got no answer if it was over `clients.max_request_bytes`](large-record-is-never-answered.md)
- [A filling disk with four large replicas was never relieved](large-replicas-keep-a-disk-from-relief.md)
- [On sectors over 4 KiB every disk failed](large-sectors-fail-every-disk.md)
- [A broker exited on late metadata of a lost history, if that history's announcement of its term was late too](late-announcement-of-a-lost-term.md)
- [A partition that skipped under restored controllers goes offline when its late holder returns](late-holder-stops-a-partition-that-skipped.md)
- [A broker exited when late metadata from before a restore of the controllers reached it](late-metadata-of-a-lost-history.md)
- [A late mount left a node with two stores, and its controller did not start again](late-mount-makes-a-second-store.md)
- [After a salvage, a late pull of a broker's last process kept its replicas out of sync for good](late-pull-ends-a-session-for-good.md)
- [A partition waited for a command if a holder was lost just as the controllers recovered lost decisions](leader-is-lost-just-after-a-salvage.md)
- [One user's leak of transactional ids closed another's connection](leaked-transactional-ids-push-out-others-barriers.md)
- [After a pause, partitions of churning groups had no owner for a minute](leave-goes-to-a-former-coordinator.md)
- [A broker that had lost the controllers kept naming itself as the coordinator](left-behind-broker-keeps-its-clients.md)
- [On a slow disk, a search that was left over kept a later retry from ever being answered](left-over-search-holds-up-a-retry.md)
- [A test of librdkafka failed now and then on a delivery without an offset](librdkafka-acknowledges-without-an-offset.md)
- [librdkafka hung in a transaction after a short blackout](librdkafka-hangs-after-a-short-blackout.md)
- [Light writes kept every large one out, on slow disks](light-writes-keep-a-large-one-out.md)
- [A store that had two names was taken for its own rival, and renamed](linked-store-is-superseded.md)
- [Hundreds of TLS links that opened together evicted each other](links-that-open-together-evict-each-other.md)
- [Listing a coordinator's groups, or deleting a large one, was one step of its broker](listings-and-deletions-in-one-step.md)
- [An upgrade could stop the groups of a coordinator that held many long ids from growing](long-ids-stop-groups-after-an-upgrade.md)
- [An upgrade could stop all transactions of a coordinator that held many long ids](long-ids-stop-transactions-after-an-upgrade.md)
- [A link that dropped many packets got a running broker fenced](lossy-link-fences-a-broker.md)
- [After two restores, failovers that had been lost passed for a second history](lost-failovers-pass-for-a-second-history.md)
- [The loss of one batch of `__consumer_offsets` killed a group's consumers, or left a partition unread](lost-group-epoch-kills-consumers.md)
- [A broker without its lease looked to franz-go like a missing login](lost-lease-looks-like-a-missing-login.md)
- [A tiered partition uploaded and expired nothing if every node had forgotten its log start offset](lost-log-start-stops-uploads.md)
- [A late pull still ended a session for good if the answer to it was lost](lost-reset-ends-a-session-for-good.md)
- [If every tiered topic lost all its objects, no new topic uploaded](lost-topic-stops-new-topics-uploads.md)
- [One lost upload made a partition's history unreadable, or stopped other topics' uploads](lost-upload-hides-earlier-objects.md)
- [Millions of segments stalled a healthy disk at every checkpoint](many-segments-stall-a-disk.md)
- [Creating, changing or listing many topics held up writes for one long step](many-topics-in-one-step.md)
- [A marker that had outlived an unclean election could be lost from the leader alone](marker-lost-from-one-replica.md)
- [A transaction stayed open while its partition kept archiving producers, if hashes had moved to disk](marker-starves-for-the-index-on-disk.md)
- [Many wide transactions that timed out together exhausted the brokers](markers-without-a-window.md)
- [Nothing was rebuilt while more than a third of the brokers were down](mass-outage-is-never-repaired.md)
- [A shortage of memory for two seconds failed sound disks for good](memory-shortage-failed-disks-for-good.md)
- [Raised limits let the metadata outgrow one message](metadata-outgrows-a-message.md)
- [`hawser migrate --check` dropped its warning of a damaged metadata log](migration-check-drops-its-warning.md)
- [`min_bytes` was ignored for records that had left memory](min-bytes-is-ignored-for-old-records.md)
- [A test took a mirror that was deleted and created again for a new one](mirror-outlives-its-deletion-in-a-test.md)
- [The status did not say which topic a mirror had stopped copying, or why](mirrors-trouble-names-no-topic.md)
- [`hawser move` advised a flag that does not exist](move-advises-a-flag-that-does-not-exist.md)
- [The order of a move off full disks timed out](move-off-full-disks-times-out.md)
- [A move outran its throttle](move-outruns-its-throttle.md)
- [A move to a broker with a slow disk was undone at once, each time](move-to-a-slow-disk-is-undone.md)
- [A move to a disk that was slower than the partition's writes never ended](move-to-slower-disk-never-ends.md)
- [A move does not end if the full disks that it keeps have no space for a batch that they were fed](move-waits-behind-a-batch-that-does-not-fit.md)
- [One AlterReplicaLogDirs hung the controllers for minutes](moves-between-disks-hang-the-controllers.md)
- [Moves gave up good copies for ones on slow disks, across broken links, or in crowded racks](moves-give-up-good-copies.md)
- [Drains, reassignments and throttles held up repairs, some for good](moves-hold-up-repairs.md)
- [Links that were all too narrow emptied the ISRs](narrow-links-empty-the-isrs.md)
- [A new cluster served clients before it could spare a controller](new-cluster-cannot-spare-a-controller.md)
- [Amid a rolling upgrade, the new command line failed without naming the cause](new-command-line-fails-at-old-brokers.md)
- [A slow partition whose leader kept changing never uploaded](new-leaders-put-off-uploads.md)
- [A new partition was led by a broker that reached no follower, and took no writes](new-partition-led-by-a-cut-off-broker.md)
- [A new producer costs more, the more there have been](new-producer-searches-every-page.md)
- [No alert fired when the whole cluster was down](no-alert-for-a-dead-cluster.md)
- [Writes stop if every controller lacks a link to some broker that is needed](no-controller-reaches-every-needed-broker.md)
- [A node with both roles now and then refused its own disk as being in use](node-refuses-its-own-disk.md)
- [`--node-secret-file` refused the file of a node whose secret is being changed](node-secret-in-rotation-is-refused-by-commands.md)
- [Retention freed nothing of a partition that had no leader](offline-partition-keeps-expired-records.md)
- [The controller's work grew with the number of offline replicas, until it could not keep up](offline-replicas-saturate-the-controller.md)
- [After a coordinator had moved, sarama and aiokafka could not read their offsets](offset-fetch-hides-a-moved-coordinator.md)
- [A value that an earlier release had accepted kept a topic's other configs from being changed](old-config-value-blocks-other-changes.md)
- [A change of coordinator fails the transactions of franz-go, if it is held to Kafka 2.0](old-franz-go-fails-at-a-new-coordinator.md)
- [When all disks were full, the moves to one added broker never ended](one-added-broker-frees-no-full-disk.md)
- [One misconfigured client kept other dropped addresses out of the log](one-client-hides-other-addresses.md)
- [One user could fill a coordinator, and lock others out of their groups](one-user-fills-a-coordinator.md)
- [In an open cluster, `disk open` is refused at a broker whose only disk hangs at its start](only-disk-hangs-in-an-open-cluster.md)
- [After the controllers were restored, records were kept longer by the age of the backup](only-the-oldest-segment-is-dated.md)
- [Far over the budget for producers, open transactions kept new producers out of a small table](open-transactions-shut-out-new-producers.md)
- [An operator's command made restored controllers begin a second history, with one broker of three back](operator-command-begins-a-second-history.md)
- [Kept outcomes made an idle transactional id nine times as large](outcomes-make-idle-ids-large.md)
- [A lagging consumer hung if two partitions' next batches were larger than it asked for](oversized-batches-hang-a-lagging-consumer.md)
- [After a pause, a change timed out because its own client had made an earlier one](own-change-times-out-after-a-pause.md)
- [A partition took no write for 30 s, with slow disks and a paused broker](partition-stalled-under-slow-disks.md)
- [A replica that a skip had passed over crashed its broker once its offsets were deleted](passed-over-follower-crashes-after-a-deletion.md)
- [A partition stayed under min ISR for good if its leader was a replica that an earlier skip had passed over](passed-over-leader-serves-no-backfill.md)
- [A second line in a password file became part of the password](password-file-with-a-second-line.md)
- [A regular expression stopped a broker for seconds, and stored ones stalled each coordinator in turn](patterns-stall-a-broker.md)
- [Some classes in a pattern were refused although Kafka takes them](patterns-that-kafka-takes-are-refused.md)
- [After a pause, a broker answered no Metadata for twice as long](pause-silences-metadata.md)
- [With uploads paused, `retention.bytes` deleted nothing after a change of leader](paused-uploads-stop-retention-by-size.md)
- [A plain power loss during a move made offsets leap](plain-crash-during-a-move-skips-offsets.md)
- [`hawser remove-disk --plan` crashed the controllers](plan-of-remove-disk-crashes-controllers.md)
- [The controllers passed the lead round for a broker that heard none of them, and then gave up on it for good](pleas-for-a-broker-that-hears-no-standby.md)
- [`hawser produce` failed on small lines if the topic took only small batches](produce-command-ignores-batch-limit.md)
- [`hawser produce` went on in a re-created topic, or failed, by chance](produce-goes-on-in-a-namesake.md)
- [One client filled every broker's memory with producers](producers-fill-memory.md)
- [After a salvage under clocks that were behind, a tiered partition could keep its objects a day too long](provisional-time-dates-objects-in-the-future.md)
- [Consumers with a rack read nothing while the controllers were down](rack-consumer-sent-back-and-forth.md)
- [A test of the migration's fuzz target failed now and then](random-secret-fails-a-fuzz-seed.md)
- [Recovered metadata made a partition wait five minutes for a disk that had been replaced](recovered-metadata-awaits-a-replaced-disk.md)
- [`hawser controller recover` called a topic that it had kept undone](recovery-calls-a-kept-topic-undone.md)
- [`hawser controller recover` did not say what it undid, and the status exited with 1 until then](recovery-does-not-say-what-it-undid.md)
- [A send that was refused in only one partition left KafkaJS unable to write](refusal-in-one-partition-wedges-kafkajs.md)
- [Refused batches were remembered without limit](refusals-remembered-without-limit.md)
- [Huge admin requests got brokers fenced, although they were refused](refused-admin-requests-fence-brokers.md)
- [Small compressed writes stopped other producers, although they were refused](refused-batches-are-decompressed.md)
- [A refused broker with a hung disk had the active controller replaced every two seconds](refused-broker-unseats-controllers.md)
- [A join that was refused again and again kept other replicas out of the ISR](refused-join-holds-up-the-others.md)
- [Refused writes kept their whole frames in memory](refused-writes-pin-their-frames.md)
- [After a change that was rejected or changed nothing, new connections were refused the same subject](rejected-change-refuses-new-connections.md)
- [`hawser remove-disk` could not name a disk that shared its path with its successor](remove-disk-cannot-name-a-shared-path.md)
- [`hawser remove-disk` said that an emptied disk was working](remove-disk-names-the-successor.md)
- [`hawser remove-disk` could name neither of two missing disks at one path](remove-disk-refuses-two-missing-disks.md)
- [Removing a dead broker after a blackout could hang librdkafka's transactions](removed-broker-hangs-librdkafka.md)
- [After a move of a compacted partition, KafkaJS stalled and kafka-go read the log again and again](removed-offsets-stop-kafkajs.md)
- [A renewed certificate cut each node off at its next restart](renewed-certificate-cut-off-the-nodes.md)
- [A repair filled the surviving disks, and writes were refused](repair-fills-the-surviving-disks.md)
- [The copy that refused writes waited for gave way to other programs](repair-gives-way-to-other-programs.md)
- [A repair went to a broker that no other reached, and stayed there](repair-goes-to-an-unreachable-broker.md)
- [Requested moves and drains ended elsewhere, or waited without a word](requested-moves-end-elsewhere-or-never.md)
- [A slow disk was called stalled while it reserved space for its journal](reservation-passed-for-a-hang.md)
- [A disk that hung among slow ones was found late](reservations-excuse-a-hung-disk.md)
- [After a restart of the controllers, two running replicas can wait for a dead one until an operator removes it](restarted-quorum-waits-for-a-dead-holder.md)
- [A restore of more than the disks hold filled them](restore-fills-the-disks.md)
- [A floor on partitions, or one stray object, refused every restore](restore-is-refused-needlessly.md)
- [A restore's test killed its source before the last upload](restore-test-does-not-wait-for-the-last-upload.md)
- [Restored controllers began a second history by finishing a change of voters](restored-controllers-finish-a-change-of-voters.md)
- [Restored controllers ignored the running brokers for good](restored-controllers-ignore-brokers.md)
- [Once a disk had been retired, one dead broker at a restart of everything needed an operator](retired-disk-counts-as-absent.md)
- [A retry was refused after its producer had returned to its first login](retry-after-a-return-to-an-old-login.md)
- [On a slow disk, a retry in a topic with `LogAppendTime` was never answered](retry-never-gets-its-append-time.md)
- [On a slow disk, the search for a retry's original took too long, or never ended](retry-search-starts-too-far-back.md)
- [On a disk that crawls, a retry in a topic with `LogAppendTime` can hold its producer up for over 30 s](retry-waits-behind-slow-reads.md)
- [Writes stalled for about 300 ms when a returned broker took its leaderships back](returned-broker-stalls-writes.md)
- [A reversal did not say which configs the copies would lack](reversal-hides-changed-configs.md)
- [`mirror reverse` demanded `--accept-loss` once the last records below the fork were compacted](reversal-takes-compaction-for-a-loss.md)
- [The rolling upgrade failed as written](rolling-upgrade-fails-as-written.md)
- [A salvage can leave a partition without a holder, for the sake of a branch that never served it](salvage-demotes-holders-for-a-branch-that-never-served.md)
- [A salvage forgot the registration of a running broker, which then exited](salvage-forgets-a-registration.md)
- [A salvage left a partition offline, with intact replicas and no holder](salvage-leaves-no-holder.md)
- [A salvage released holders that every commit had needed](salvage-releases-needed-holders.md)
- [After a salvage under clocks that were behind, offsets, producers and transactional ids expired late](salvage-under-slow-clocks-delays-expiry.md)
- [No salvage began if the highest id in the list was not a member](salvage-waits-for-a-non-member.md)
- [Restored controllers waited for ever for one that had been removed since their backup](salvage-waits-for-a-removed-controller.md)
- [A salvage waited for a controller that it did not name, or that no broker spoke to](salvage-waits-for-an-unnamed-controller.md)
- [The scrub missed a journal file that was lost together with its index](scrub-missed-a-lost-journal-file.md)
- [A second cluster told the operator to start a broker that was running](second-cluster-awaits-a-running-broker.md)
- [A second process took the id of a broker that was only paused](second-process-displaces-a-paused-broker.md)
- [The end of a second process passed for the end of the paused broker whose id it wanted](second-process-end-frees-an-id.md)
- [A second salvage disowned the brokers that had seen the first](second-salvage-disowns-the-first.md)
- [A second salvage waited for an operator, though a replica in sync had kept running](second-salvage-needs-a-dropped-replica.md)
- [With logins on, `hawser resume` could not reach brokers that waited for it](secured-cluster-cannot-be-resumed.md)
- [Setting a user's password can hang its transactional librdkafka producers](setting-a-password-hangs-librdkafka.md)
- [Share fetches escaped quotas](share-fetches-escaped-quotas.md)
- [The share judge moved a session to a connection whose opening was kept out](share-judge-follows-a-late-opening.md)
- [Describing or deleting share groups took gigabytes in one step](share-offsets-are-not-rationed.md)
- [One seed in 500 with share groups failed](share-seeds-fail.md)
- [Overload that all brokers shared moved hundreds of leaders](shared-overload-moves-leaders.md)
- [Partitions stayed short beside a crashing broker, a lagging disk or a broken link](short-partitions-are-never-repaired.md)
- [After one long suspension, each short one delayed all expiry by as long](short-suspensions-repeat-a-long-one.md)
- [The simulator waited for a change of settings that a late blackout had lost](simulator-loses-its-last-request.md)
- [The simulator overlooked a salvage if no broker had heard the last decision](simulator-overlooks-a-salvage.md)
- [The simulator took a second cluster for a fork of the metadata](simulator-takes-a-second-cluster-for-a-fork.md)
- [Skipped offsets crashed kafka-go, and could stall KafkaJS](skip-stops-consumers.md)
- [Each skip of offsets made later backfills of its partition slower](skips-slow-later-backfills.md)
- [A topic with a slow codec stopped writes to other topics](slow-codec-stops-other-topics.md)
- [Slow commits make the admission queue starve the busiest producers](slow-commits-starve-busy-producers.md)
- [On a slow device, the journal did little but seal its files](slow-device-only-seals-journal-files.md)
- [With one very slow disk, a broker's death stopped their common partitions for the whole repair grace](slow-disk-and-a-death-stop-writes.md)
- [A slow disk was emptied, called well, and filled again](slow-disk-is-refilled-for-ever.md)
- [A slow disk kept its leaders, was called healthy, and was never replaced](slow-disk-keeps-leading.md)
- [A slow name server kept nodes from ever linking](slow-name-server-keeps-nodes-apart.md)
- [One replica that compacted more slowly than the leader kept all from purging tombstones](slow-replica-starves-purges.md)
- [The controllers passed the lead round while a broker received its first snapshot](slow-snapshot-passes-the-lead-round.md)
- [A topic that was slow to compact held up the compaction of all others](slow-topic-delays-compaction.md)
- [A repair got far less than its 16 MB/s on a busy machine, if journal files were small](small-journal-files-slow-a-repair.md)
- [Small answers that were never read escaped the memory budget](small-unread-answers.md)
- [Sorting delays writes on capped volumes more than it used to](sorting-delays-writes-on-capped-volumes.md)
- [Near a volume's bandwidth, the spacing of group commits was dropped again and again](spacing-is-dropped-while-its-queue-drains.md)
- [A killed upload left records in a folder store for good](staged-file-outlives-its-topic.md)
- [A broker that had not heard restored controllers put a healthy one in doubt about its users, again and again](stale-broker-raises-doubt-after-a-restore.md)
- [Requests that stalled halfway stopped all large writes](stalled-requests-stop-large-writes.md)
- [A broker that is short of CPU keeps its full share, and its producers fall behind for minutes](starved-broker-keeps-its-share.md)
- [`hawser status` advised a `remove-broker` without saying that another partition could hold it up](status-advises-a-refused-removal.md)
- [A partition that waited for absent holders took no writes, and raised no alert](status-hides-refused-writes.md)
- [The status offered a loss where removing a broker would have lost nothing](status-offers-a-needless-loss.md)
- [The status said "Healthy" beside a failed disk that had never been opened](status-omits-a-disk-that-never-opened.md)
- [The status said "Healthy" beside a new disk whose first opening hung](status-omits-a-disk-whose-opening-hangs.md)
- [A command that was stopped and continued failed](stopped-command-fails.md)
- [No alert showed that tiered records could not be read](store-outage-shows-in-no-alert.md)
- [An odd answer to a bulk delete aborted the broker, and Amazon's Object Lock would refuse every put](stores-answer-aborts-the-broker.md)
- [A stranger without a password stopped a broker's writes](stranger-stops-writes.md)
- [Nothing expired after the cluster time had leapt ahead and then gone back](suspension-outlives-a-set-back-time.md)
- [A test read a transaction before its marker was written](test-reads-before-the-marker.md)
- [A client id or offset metadata that is not UTF-8 got its connection closed](text-that-is-not-utf-8-closes-a-connection.md)
- [A backlog of tiered objects expires one at a time](tiered-objects-expire-one-at-a-time.md)
- [After the cluster time went back, one object stopped a tiered partition's expiry](tiered-seeds-after-lost-metadata.md)
- [A cluster that tiers by default could not mirror compacted or short-lived topics](tiering-by-default-stops-a-mirror.md)
- [Torture stopped a cluster in the middle of a move, and called the unfinished replicas broken](torture-stops-a-cluster-that-is-moving.md)
- [After an outage, a transaction outlived its timeout for as long as its coordinator kept moving](transaction-outlives-timeout.md)
- [A transaction stayed open for good after its coordinator's log had skipped offsets](transaction-stays-open-after-a-skip.md)
- [A transaction stayed open for good after its coordinator's log was lost](transaction-stays-open-after-coordinator-loss.md)
- [The status was healthy while a controller carried a blocked link](tunnel-hides-a-blocked-link.md)
- [A user with many connections got most turns, and could take all fetch sessions](turns-go-by-connection.md)
- [Two bad sectors in one file could take its disk offline](two-bad-sectors-in-a-file-fail-its-disk.md)
- [Two stories pass only at some seeds](two-stories-pass-only-at-some-seeds.md)
- [`hawser elect-unclean` did not name the skipped offsets](unclean-election-does-not-name-skips.md)
- [`hawser elect-unclean` named only the torn transactions that it hid](unclean-election-names-only-hidden-transactions.md)
- [An unclean election lost records that it did not name](unclean-election-understates-its-loss.md)
- [Deleting a topic did not free a full disk whose journal files held uncommitted batches](uncommitted-batches-keep-a-disk-full.md)
- [An uncommitted change in a controller's backup passed for a second history](uncommitted-change-in-a-backup.md)
- [Before `hawser init`, controllers said to start peers that were running](unfounded-controllers-call-each-other-missing.md)
- [Removing a quota of a kind that we lack was refused](unknown-quota-cannot-be-removed.md)
- [When every disk was slow, a follower that had a run of bad luck left the ISR](unlucky-follower-leaves-the-isr.md)
- [Admin calls timed out if clients could not reach the lowest broker, though the nodes could](unreachable-broker-is-named-as-controller.md)
- [Batches were stored that stock consumers cannot read](unreadable-batches-are-stored.md)
- [A coordinator that met a record which it could not read stopped for good](unreadable-record-stopped-a-coordinator.md)
- [`hawser verify` did not end under load, and took a namesake for its topic](verify-crawls-under-load.md)
- [`hawser verify` came to no conclusion while retention deleted quickly](verify-loses-a-race-with-retention.md)
- [While the store was away, 16 waiting partitions starved a fetch's others](waiting-objects-starve-a-fetch.md)
- [A second process that was kept waiting still made the paused broker exit](waiting-process-ends-a-paused-broker.md)
- [A share consumer with `fetch.min.bytes` stopped its broker](waiting-share-fetch-is-quadratic.md)
- [A full disk compacts nothing while a large write waits for space](waiting-write-keeps-a-compacted-disk-full.md)
- [On slow disks, a write waits for three group commits while the metadata changes](writes-wait-for-saves-behind-group-commits.md)
- [On XFS a disk counted as full with hundreds of MiB free](xfs-is-full-with-free-space.md)
