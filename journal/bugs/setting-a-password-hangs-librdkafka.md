# Setting a user's password can hang its transactional librdkafka producers

Status: open

Open. A hang in plain use, which `f8a60b92` has too. Broken promise P1. Nothing is lost. Found by a tester of the clients.

**How it showed.** `hawser user set` was repeated with an unchanged password. Of 12 idle producers on their defaults, 11 then hung in `send_offsets_to_transaction`, with 2.16.1 and with 2.17.0.
None did with `metadata.recovery.strategy=none`. Kafka was not tried.

Over HTTP, about 6 of 1,000 requests that met 30 such changes got 401, and a `hawser status` failed as out of touch.

**Cause.** The password gets a new salt, so [every login ends](changed-password-leaves-the-thief.md), as P132 demands. By its debug log the client loses all its connections within 50 ms, and meets [its own hang after a blackout](librdkafka-hangs-after-a-short-blackout.md).

**No fix was run.** A node is sent only the salted password, so it cannot tell that it is the same. Two ways were weighed:

- `hawser user set` could derive the salt from the cluster's id and the name. Guesses could then be prepared before the user exists.
- It could keep the present salt, which it would learn from a SCRAM challenge. That needs a listener that offers the mechanism.

Neither helps `kafka-configs.sh`, or a password that does change.

**Test.** `setting_the_same_password_again_ends_no_login` is expected to fail. It shows the closure, and not the client's hang.
