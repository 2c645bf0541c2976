# A fatal job took good jobs with it

Status: fixed, lost data

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** Five good jobs of other partitions were given up with a fatal one. With a limit of two attempts, all 100 of its batch were.

**Cause.** A claim knew only its own partition. And records were suspect only from their third attempt on.

**Fix.** A suspect record begins a response and ends it. The last attempt is suspect at any limit.

**Cost.** Late attempts take a round trip for each partition.

**Test.** `a_last_attempt_shares_its_response_with_no_record_of_any_partition`.
