# A refused admin request was carried out in part, and then repeated whole

Status: fixed, lost data

Found by a tester of the stock clients, with no fault.

**How it showed.** One `deleteTopics` of two topics deleted one, lost its connection, and was repeated by the client. The repeat deleted that topic's successor, with 100 acknowledged records. A `createTopics` of over 2,000 partitions was told that its own topics exist.

**Cause.** The guard against late requests judged each topic, or each part, and the refusal then withheld the whole answer.

**Fix.** A request is judged whole in `requests/doubts.rs`. One that takes several questions to the controller is never refused, and `Admin::send` asserts that.

**Cost.** Behind a proxy that never passes a closure on, such a divided request of Java or franz-go can take effect late.

**Tests.** `a_deletion_of_two_topics_is_refused_whole`, `a_creation_in_several_parts_is_not_refused_at_a_later_one`.
