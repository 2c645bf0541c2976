# Passwords over HTTP, and guessing them

Date: 2027-01-04. Status: current.

## The problem

The deployment guide sets up SCRAM without TLS. A check from outside then overheard the admin's password, which the command line
sent by Basic authentication, and made 1,900 guesses a second. A refusal was delayed by 100 ms, but only on its own connection.
`cargo test -p hawser --test processes secrecy` shows both: on the old code, 50 parallel guesses were answered in 0.18 s.

## The login

Sending the operator's requests through the Kafka connection would need a private request, and controllers have no Kafka port.
SCRAM over HTTP (RFC 7804) reuses the code of both ends. An exchange is kept with its connection, so the limit on connections bounds
those too. The price is that a proxy must keep a client's two requests on one connection.

Browsers and Prometheus know only Basic. A login form that speaks SCRAM would not help: whoever can alter the page can read the form.
So a browser is asked only over TLS or loopback. Prometheus sends its password unasked, so `/metrics` still takes it.

## Guessing

Locking an account lets any stranger lock the admin out. Delaying only refusals limits nothing, since a guesser need not wait to learn
that the answer is not a quick yes. So every verdict, right or wrong, waits in a queue for its address and one for its user, and
only wrong ones lengthen the wait. With 40 parallel guessers at one address, 105 guesses were answered in 10 s, and the admin's
`hawser status` from another address took 0.03 s.

Someone who guesses at the same user from the same address cannot be told from that user, who waits in line with the guesses.
