# Once a cluster had been taken for a copy, each lost upload hid earlier objects

Status: fixed, other

**Found by.** A tester of the fixes to tiering, by reading.

**How it showed.** The loss of an object and its spare head made the objects that only it listed unreadable, however long ago the fork was, and even if the verdict had lasted for a moment.

**Cause.** After a fork, the manifest before a lost one may be of another history. One permanent mark forbade its use in the whole cluster. And no mark was left if the operator gave the word before a backup was first started.

**Fix.** One process has one history. So the earlier manifest is used if its writer is this process, or also wrote one that lists the lost. A process that is cleared removes its own mark, and the operator's word leaves one.

**Cost.** After a fork, a lost upload beside a change of leader still hides earlier objects until it is put back.

**Tests.** `long_after_a_fork_a_lost_upload_takes_only_its_own_records`. `another_history_never_stands_in_for_a_lost_upload` guards the other side.
