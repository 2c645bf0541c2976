# Dead letters of large compressed jobs stopped the cluster

Status: fixed, other

**Found by** a model that tested a cluster that teams share, and one that tested share groups, at `885b8202`.

**How it showed.** After 36 rejections each leader in turn was taken for dead, also after a restart. Refused letters of dense batches held other writes up for 28 s.

**Cause.** Sender and receiver ran codecs on the broker's thread, for all queues in one step, and again every 250 ms.

**Fix.** Letters are made and checked on two threads of their own, within a pool of memory. One that cannot fit its topic waits for a change of settings, or a minute.

**Cost.** A compressed letter whose message is lost is sent again after 30 s, not 3 s.

**Test.** `no_step_decompresses_a_record_for_its_dead_letter`.
