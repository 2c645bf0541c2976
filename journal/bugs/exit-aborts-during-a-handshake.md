# A process aborted if it exited while a thread began its first TLS handshake

Status: fixed, other

`hawser node --check` died of SIGABRT in 15 of 300 runs, with `tls.peer_ca` and an HTTPS issuer of tokens. It showed when the manual was followed with the packaged binary.

aws-lc frees its random generator in a C destructor, and aborts if a thread seeds itself afterwards. The process now exits without running those destructors, which costs nothing.

Test: `a_node_exits_cleanly_while_it_begins_to_fetch_keys`.
