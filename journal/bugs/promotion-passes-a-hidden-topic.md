# An unforced promotion passed a topic that the mirror's user could not see

Fixed for a topic that `--topics` spells out. Found by a tester.

**Cause.** Metadata leaves such topics out without an error.

**Fix.** The mirror asks for each named topic, and a refusal holds up the promotion. For the rest of a pattern it asks for sample names. If one is refused, `create` and `promote` say that topics may be hidden.

**Left.** No more can be known: [as with groups](group-denied-by-name-goes-unnoticed.md), a source answers alike whether or not it has a hidden topic. To refuse would stop every mirror whose user has its rights topic by topic.

**Test.** `a_hidden_topic_holds_up_the_promotion_if_it_is_named_and_else_is_said_to_be_possible`.
