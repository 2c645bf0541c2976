# A mirror deleted a share group's dead-letter topic from its configs

Status: fixed, lost data

**How it showed.** An operator gave a mirrored group a topic for dead letters on the copy, and at once started a member there. The mirror deleted that config, since the source lacked it. Three letters that were waiting were dropped.

**Cause.** The source dictates the configs of a group that has nothing here but copied starts. The group was still such a one when the mirror looked. The fault came with `3c9aeb27`.

**Fix.** A mirror sets the two configs of dead letters only while they are unset. If they differ from the source's, the promotion refuses.

**What is left.** Another config that is set here before the group's first member joins is still replaced by the source's.

**Test.** `a_mirror_gives_a_group_dead_letters_and_never_takes_them_away`.
