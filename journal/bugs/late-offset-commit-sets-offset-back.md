# A member's late OffsetCommit set its offset back

Status: fixed, wrong answer

Fixed. A wrong answer. Found while fixing the review's K11.

**How it showed.** In a story: a member commits 101 on a new connection, and its earlier commit of 73 then arrives on the one that it had given up. The group's offset was 73.

**Cause.** Commits of one member in one generation were taken in the order in which they arrived, as in Kafka.

**Fix.** A broker remembers the connection of each member's last commit, and closes an older one that brings another (`coordinators/late_commits.rs`).
That does not cover clients that commit without being members, which cannot be told from each other, or a commit that is delayed while the coordinator moves away and back.

**Cost.** Up to 200,000 small entries in each broker's memory.

**Tests.** `a_members_late_commit_does_not_set_its_offset_back`, whose late commit is accepted without the fix.

**Review.** Stories confirmed both cases that it does not cover. They have [since been fixed](late-offset-commit-is-not-recognised.md).
