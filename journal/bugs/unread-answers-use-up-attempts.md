# Other clients' unread answers used up a job's attempts

Status: fixed, lost data

**Found by** a model that tested a cluster that teams share, at `885b8202`.

**How it showed.** While two teams left large answers unread, 46 to 66 of 410 jobs were never delivered to a worker that accepted all.

**Cause.** The budget for answers refused a ShareFetch's, and closed its connection. The records were acquired by then, and a closure costs an attempt.

**Fix.** The records are taken out of the answer, and go back to the broker for nothing. So do those whose client has gone before they are sent.

**Cost.** The fetch after such an answer is empty, and waits up to 100 ms.

**Test.** `records_that_others_have_left_no_memory_for_go_back_to_the_broker`, `records_whose_connection_closes_before_they_are_sent_cost_no_attempt`.
