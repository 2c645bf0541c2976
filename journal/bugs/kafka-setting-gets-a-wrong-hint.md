# One of Kafka's settings got a hint that means something else

Status: fixed, wrong answer

Fixed. Broken promise P92. Found by a tester of the operator's tools, with `num.partitions` and `advertised.listeners` in a node's file.

**Cause.** Any setting that shared 60% of its letters was suggested.

**Fix.** Only one within two slips of the finger is. Any other unknown name is pointed to the table of Kafka's names.

**Cost.** A badly misspelt name gets no hint.

**Test.** `a_setting_of_kafkas_gets_no_hint_that_means_something_else`, over that whole table.
