# A renewed certificate without its intermediate was taken, and shut every client out

Fixed. Broken promises P62 and P92. Found by a tester of logins (access 9), with `cert.pem` in place of `fullchain.pem`.

**Cause.** A renewal was judged by the node's own certificate alone.

**Fix.** Both chains are followed by their signatures. The new one is refused if it stops below an intermediate of the old, or has none where the old had one, unless both lead to the same issuer.

**Cost.** To move from an intermediate to another root without a restart, the file must include that root.

**Test.** `a_renewal_must_bring_the_intermediates_that_clients_need`.
