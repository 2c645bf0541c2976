# A copy went on showing part of a transaction that its source had torn

Status: fixed, wrong answer

**How it showed.** A transaction writes a debit and a credit. A mirror copies the debit and its marker. The source loses the credit, an operator accepts that, and the source hides the debit. The copy still showed it.

**Cause.** The source only withheld such batches from then on. The list of torn transactions stayed in its metadata.

**Fix.** A Hawser source gives that list as a topic config. The mirror records each in its own cluster, under the producer id that the copy has. A copied marker keeps its serial number, so the search that hides a transaction's other partitions serves unchanged, also in a copy of the copy.
An unforced promotion waits for the list.

**Cost.** One more DescribeConfigs in each look. A copy that had the whole transaction hides it too: it cannot know that it has every partition, and `read_uncommitted` still gets the records. To keep it, fail over before accepting the loss.

**Left.** Readers see the part until the mirror's next look, half a second to five later, and for as long as it is paused or cut off. The next comparison halts that partition, since the copy has records that the source withholds.

**Test.** `nor_the_part_that_it_had_copied_before_the_loss`.
