# Idle members with a backlog starved other teams' share groups

Status: fixed, other

**Found by** a model that tested a cluster that teams share, at `885b8202`.

**How it showed.** Forty idle sessions made the broker read 200 MB/s, and another group got 1 MB/s.

**Cause.** Any queue with a member read its backlog again every 2 s, from one pool without turns.

**Fix.** Only a fetch begins a read. A user may take more of the pool while it holds less than is free, and a read counts as its topic's largest batch.

**Cost.** A backlog's first read is 128 KiB, and one user alone gets half of the pool.

**Test.** `nothing_is_read_for_a_member_that_does_not_fetch`, `each_greedy_tenant_leaves_half_of_what_it_finds_and_gives_all_back`.
