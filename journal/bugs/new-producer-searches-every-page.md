# A new producer costs more, the more there have been

Status: fixed, other

It lost nothing. A leader bisected the hashes of every page of a partition's archive for each producer that it did not know, on the broker's thread. After 2.4 million producers that took 165 µs. The sum of the archive's memory walked all pages too.

**Fix.** Bloom filters rule the pages out: see [lean-requests.md](../lean-requests.md#a-new-producer). The test is `a_new_producer_is_searched_for_in_under_one_page_of_a_few_hundred`.

**What is left.** Once `broker.producer_memory_bytes` is short, hashes move to disk, and a new producer then costs one read for each million of them.
