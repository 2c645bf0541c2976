# A topic's page said that every replica was in sync, above one that was moving in

Status: fixed, wrong answer

**Cause.** A move's new replica does not make its partition under-replicated, and the page went by that count alone. The event of a finished move named no broker.

**Fix.** A topic's summary counts its moving partitions, and its page shows the moves. The event says from which brokers, and to which.

**Test.** `a_topics_page_shows_its_move_and_the_event_names_the_brokers`.
