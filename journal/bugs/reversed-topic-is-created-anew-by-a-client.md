# After a reversal, a waiting client created the replaced topic anew

Status: fixed, wrong answer

Broken promise P103. Found by a tester who reversed mirrors beside a stray librdkafka producer: one reversal in four.

**How it showed.** The reversal exited with 0. The first site then had an empty, writable topic of the old name, and the mirror said that it could not copy it.

**Cause.** The old name is free once every broker has heard that its topic was set aside, and the mirror creates the copy at its next look, up to 5 s later. Any Metadata request that allows it creates the topic first. Java's producers and consumers do by default.

**Fix.** The controller reserves the name until the mirror has created the copy, or is promoted or deleted. To create the copy in the reversal's own step is not possible, since a broker that is cut off may still serve the old topic under that name.

**What is left.** The reservation does not outlast a loss of the controllers' disks, and a copy that the operator deletes to have it copied afresh has none. The mirror then reports the namesake, as before.

**Test.** `no_client_takes_the_name_of_a_replaced_topic_before_its_copy_does`.
