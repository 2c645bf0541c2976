# A stranger's TLS handshakes on the peer port got a broker fenced

Status: fixed, other

Fixed. A stall. Found by [the fourth attack](../past-verification.md#the-fourth-attack-with-tls).

**How it showed.** On real processes with RSA keys of 4,096 bits, a stranger sent one ClientHello over and over, on 250 connections at a time. That took all the time of the thread for control messages.
Within 10 s a partition lost its leader, both when the target was a broker and when it was the controller.

**Cause.** A node signs before it sees the caller's certificate. Clients' handshakes have a thread of their own, but those of the peer port ran on the thread that carries the heartbeats.

**Fix.** They have one too.

**Cost.** One more thread with TLS. Such a flood still takes a core, and slows new links.

**Tests.** `a_handshake_on_the_peer_port_takes_no_time_of_the_thread_that_accepts_it`, seen to fail without the fix. In one more run of each flood, it took 2% of that thread, and no leader changed.

**Review.** The fix made [honest links evict each other](links-that-open-together-evict-each-other.md) when hundreds opened together. An open link moves to its own thread, and so does not feel a flood.
