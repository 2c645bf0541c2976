# A renewed certificate without its intermediate was taken, and shut every client out

Status: fixed, security

Fixed. Broken promises P62 and P92. Found by a tester of logins (access 9), with `cert.pem` in place of `fullchain.pem`.

**Cause.** A renewal was judged by the node's own certificate alone.

**Fix.** Both chains are followed by their signatures. A certificate that comes without its issuer's is refused if that issuer is the old intermediate, or has the same name but for its common name.

The first fix also refused every other bare certificate, and a chain that had lost its top. A tester of it showed that this blocks sound renewals: a dropped cross-signed root, and a move to another root.
Only clients know which roots they trust, so those are taken.

**Cost.** To move from an intermediate straight to another root of the same owner without a restart, the file must include that root.

**Test.** `a_renewal_must_bring_the_intermediates_that_clients_need`.
