# Brokers passed on the answers of a second cluster

Status: fixed, wrong answer

Fixed. A wrong answer. The review's controller 9.

**How it showed.** Emptied controllers founded a second cluster. A quota that was set through a running broker was acknowledged and did not exist, and the status was Healthy with no topics.

**Cause.** Requests carried no witness, and answers no id of their metadata log.

**Fix.** A request carries its broker's witness, and is served only if the controllers' history accounts for that. Answers, changes and greetings name their metadata log.
The review's script no longer gets a second cluster founded, so the tests below make one.

**Cost.** A few bytes in each message.

**Tests.** `a_broker_passes_on_no_answer_of_another_clusters_controller`, `a_request_of_another_clusters_broker_is_not_served`.
Each fails with its check taken out.

**Review.** Read only.
