# `hawser controller add` with a broker's id cut that broker off, even after it was called off

Status: fixed, other

Fixed. A stop. The review's controller 11.

**How it showed.** Broker 3 was added as a controller with a wrong address. It dropped out of every ISR, and stayed out after `hawser controller remove 3`.

**Cause.** A node has one address for each id, and the list of controllers overrides what brokers register. Nothing compared the two, and nothing put the broker's address back.

**Fix.** The addition is refused unless the address is the broker's own. A broker can still register under an id that is already listed, so every node also goes back to a broker's
own address when its id leaves the list.

**Cost.** None.

**Tests.** `a_change_that_is_unsafe_is_refused` has a new case, which fails without the refusal.
`a_broker_whose_id_was_listed_as_a_controllers_is_reached_once_that_is_called_off` fails on ab53891.

**Review.** Read only. Nothing was found.
