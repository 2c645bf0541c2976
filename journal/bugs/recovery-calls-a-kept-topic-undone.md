# `hawser controller recover` called a topic that it had kept undone

Status: fixed, other

Fixed. A misleading message. Found by a tester who followed the runbooks.

**How it showed.** `undone: topic "later" exists, and did not in the history that was given up`, of a topic that was created in the chosen history.

**Cause.** Every difference between the histories was printed as undone. What only the chosen one has may have been created there, or deleted in the other.

**Fix.** Such a topic, user or ACL is printed as `kept`, with the advice to delete it again if it had been deleted.

**Test.** `one_command_gives_up_a_second_cluster`.
