# Promotions, restores and reversals failed at ordinary sizes

Status: fixed, other

Found by a tester of two sites: "length limit exceeded" with 100 producers in 200 partitions, with a restore of 7,000 partitions, and with a reversal of 12,000. With fewer, `mirror status` lost the offsets behind the list of aborted transactions.

**Cause.** The command line sent indented JSON, and a line of prose for each open transaction. A broker read at most 2 MiB of any request. The controller also dropped the findings of any mirror over 3 MiB.

**Fix.** The JSON is compact. A user with Alter on the cluster may send 256 MiB, once logged in. The prose is cut to its limit before it is sent, with the offsets first, and those of a wide mirror are worded from the stored numbers. Each kind of finding has only its own limit.

**Cost.** In a cluster without logins, anybody can make a node buffer that much.

**Tests.** `an_operators_request_may_name_200_000_partitions` and `no_request_grows_with_the_producers_or_the_partitions`.
