# Guesses at a password from a user's own address delay that user, and Prometheus sends its password in the clear

Status: not fixed

Closed: no broker can cure either. Security. The rest of the review's R27, whose third part [is fixed](waiting-request-keeps-old-rights.md).

**How it showed.** Only by reading, and [docs/security.md](../../docs/security.md#guessing) says both. Behind one proxy, a user waits 0.1 s for each guess at its name that is ahead of it.
Without TLS, the Basic password that Prometheus sends to `/metrics` can be overheard.

**Why the first stays.** The user and the guesser come from one address, give one name, and differ only in whether the password is right. If a right password were answered sooner, a
guesser would wait only that long and then try the next, so guesses would have no limit. The review proposed to serve first a connection that has not failed yet. But a connection is closed at
its first failure, so every guess comes on such a connection. Only something else that the user can show helps: another address, which the queues already honour, or a certificate, which skips them.

**Why the second stays.** Prometheus sends its password before the node has said anything, so no answer can keep it off the wire. A token, as the review proposed, would be overheard just the same. What a token
would add is that it opens nothing else, and a user that may only `Describe` the cluster already comes close to that. With `tls.certificate` set, the node takes no password in the clear but from loopback.

**Cost.** None.

**Tests.** None of their own. `parallel_connections_do_not_make_guessing_faster` holds the limit that the first would have to give up.

**Review.** Read only. Both arguments hold. A guesser can drop its connection as soon as a right password would have been answered, so no faster path for right passwords can exist.
