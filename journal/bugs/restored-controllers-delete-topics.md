# Brokers deleted acknowledged topics when the controllers' metadata had gone back

Status: fixed, lost data

Fixed. Lost data. The review's controller 1, and the silent form of K5.

**How it showed.** Under restored controllers, or after a salvage from a backup, a newer topic was deleted from three intact disks, and the status was Healthy.

**Cause.** Only a broker's greatest witness was judged, and only if its disks were open when it registered. A disk that opened later was attached, and
whatever the metadata did not list was deleted. A broker with no open disk counted as a witness.

**Fix.** Each disk is judged when it opens. One of a lost branch halts the controllers, which salvage its copy of the metadata. A replica is deleted only if this
branch of the metadata gave out its id; any other is set aside, logged and counted. See [the design](../metadata-on-every-disk.md).

**Cost.** New fields at feature level 3. Raft terms leap after a restart of the quorum. At level 2, once there has been a salvage, an older replica that is dropped is set aside too.

**Tests.** `a_disk_that_opens_after_its_broker_has_registered_brings_back_the_topic_that_was_forgotten`, `a_salvage_does_not_take_brokers_without_their_disks_for_witnesses`,
`a_topic_that_was_deleted_while_a_broker_was_away_goes_from_it_even_after_a_salvage`, `an_id_that_a_salvage_skipped_never_counts_as_issued_at_any_level`.
They fail with the planted bug `attach-a-disk-unjudged`, as random seeds do, or with a broker without disks counted as heard.

**Review.** No way was found to have a replica deleted unasked, by reading and with repairs falling due under restored controllers.
`a_deleted_topic_stays_deleted_though_restored_controllers_and_an_old_broker_still_have_it` was added, and passed at once.
