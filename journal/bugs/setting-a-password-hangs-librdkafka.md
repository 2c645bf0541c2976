# Setting a user's password can hang its transactional librdkafka producers

Status: fixed, other

**First half cured.** At `daeca043`, six of eight librdkafka producers that sent offsets three times in a transaction still hung after new passwords. None hung that sent them once.
Now the group's coordinator asks the transaction's at each of librdkafka's commits of offsets, so from level 7 on each is watched. That costs one round trip between brokers for each but a transaction's first. The test is `librdkafkas_connection_is_closed_if_its_offsets_do_not_follow`.

A hang in plain use, which `f8a60b92` has too. Broken promise P1. Nothing is lost. Found by a tester of the clients.

**How it showed.** `hawser user set` was repeated with an unchanged password. Of 12 idle producers on their defaults, 11 then hung in `send_offsets_to_transaction`, with 2.16.1 and with 2.17.0.
None did with `metadata.recovery.strategy=none`. Kafka was not tried.

Over HTTP, about 6 of 1,000 requests that met 30 such changes got 401, and a `hawser status` failed as out of touch.

**Cause.** The password gets a new salt, so [every login ends](changed-password-leaves-the-thief.md), as P132 demands. By its debug log the client loses all its connections within 50 ms, and meets [its own hang after a blackout](librdkafka-hangs-after-a-short-blackout.md).

**Fix.** DescribeUserScramCredentials carries each salt in a tagged field of our own, and `hawser user set` keeps it. The same password then makes the same credential, which is no change.
A salt is no secret, since anybody who begins a login is sent it. Deriving it from the cluster's id and the name would have let guesses be prepared before the user exists.

`kafka-configs.sh` draws a new salt, and a node is sent only the salted password, so it cannot tell that it is the same. That ends every login, as a real change does, and an HTTP request that meets it gets 401.
The producer that then hangs is [woken by its coordinator](librdkafka-hangs-after-a-short-blackout.md). One such change had hung 9 of 12 producers of 2.16.1. Through five none did now, and the longest stall was 5.1 s. So the closures are not spread over time, which would prolong a thief's login.

**Test.** `setting_the_same_password_again_ends_no_login`.
