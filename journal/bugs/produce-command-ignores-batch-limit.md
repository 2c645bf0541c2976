# `hawser produce` failed on small lines if the topic took only small batches

Status: fixed, other

Fixed. A refusal; nothing was lost. Found by a tester of the operator's tools.

**How it showed.** With `max.message.bytes` at 20,000, a file of short lines failed with `MessageTooLarge`.

**Cause.** The command put up to 256 KiB of lines in a batch, whatever the topic allowed.

**Fix.** When a batch of several records is refused for its size, it halves its batches and sends those lines again. That needs no right to read the topic's settings. Only a line that is too large by itself fails.

**Cost.** A few refused requests at the start, on such a topic.

**Tests.** `small_lines_are_produced_to_a_topic_that_takes_only_small_batches` fails without the fix.

**Review.** 52 files of 4,000 keyed lines went to real topics with limits of 300 to 20,000 bytes, while brokers were killed and, in some, the limit was lowered. Each line arrived once, in its key's order.
