# Of five controllers, a wait of 0.8 s stood in for a proof

Status: fixed, lost data

Fixed. A lost decision of the controllers. The review's R3.

**How it showed.** The active one of five controllers was paused with an entry that one other had acknowledged. That other restarted with an empty disk, and helped to elect a new leader.
The paused one woke, reached a third that knew nothing of the election, and committed its entry with the acknowledgement that had been forgotten.

**Cause.** The restarted one hears three others and waits 0.8 s, by when the missing one should have stepped down. A paused one has not, since its clock stands still.

**Fix.** Where a majority takes two or more other voters, a leader counts acknowledgements, and a candidate votes, only if their voters answer once more after a whole majority
has given them. So there was a moment at which all of that majority had made the promise, and a voter that loses its disk later hears of it from one of them.
No message has changed, so this holds at feature level 2 too. The wait stays, for a leader of the previous release.

**Cost.** With four or more controllers, or while the voters change, each commit and each election takes one more round trip, without an fsync.

**Tests.** `of_five_a_paused_leader_does_not_count_an_acknowledgement_that_was_forgotten` was an expected failure, and passes unchanged.
`of_five_a_vote_counts_only_if_its_voter_repeats_it_once_there_is_a_majority` fails without the fix.

**Review.** Both second rounds were read for a voter that restarts or dies between them, and for a change of voters. Five real controllers were restarted one by one from the previous release
to this one, back and forth again, with a write and a new topic after each restart.
