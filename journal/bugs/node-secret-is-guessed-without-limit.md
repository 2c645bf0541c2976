# Guesses at the node secret were answered without limit

Status: fixed, security

Fixed. Broken promise P46. It was half of K16, which a tester of logins showed on real processes: 700 to 2,600 answers a second.

**Cause.** Only clients' logins went through the throttle.

**Fix.** The verdict on a proof, right or wrong, waits its turn in the same kind of throttle. There is a queue for each address, and none for all together, in which strangers could delay every link of a node that has just started.

**Cost.** Someone who guesses from a node's own address delays that node's new links.

**Test.** `after_ten_wrong_proofs_of_the_node_secret_only_ten_a_second_are_answered`.
