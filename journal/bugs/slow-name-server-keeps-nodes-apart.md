# A slow name server kept nodes from ever linking

Status: fixed, other

Found by a tester. With lookups of 1.2 s, or a dead first name server, a restarted node never rejoined, and a drain never ended.

**Cause.** The lookup lay inside the timeout for connecting, of at most 1 s, and its late answer was thrown away.

**Fix.** A lookup runs on, one for each name, and its answer is kept. An attempt waits 100 ms for a new answer, and then uses the last.

To take the lookup out of the timeout would have been shorter. But every attempt would then cost a whole lookup and a helper thread, and a peer's death, which a refused connection shows, would be seen seconds late.

**Test.** `a_slow_name_server_neither_keeps_a_link_down_nor_hides_a_move`.
