# A client whose own certificate was trusted could sign any user's name

Status: fixed, security

Found by reading, and not reproduced on the old code. Every certificate in `tls.client_ca` became a trust anchor, and rustls does not ask whether an anchor is an authority's.

Now a listed certificate vouches for others only if it has `CA:TRUE`, or is a root of version 1. An authority without that must be reissued.

Test: `clients_certificates_are_taken_as_by_kafka_and_a_trusted_client_cannot_sign_others`.
