# Overload that all brokers shared moved hundreds of leaders

Status: fixed, other

Found by a tester of `885b8202`.

**How it showed.** Of six equal brokers under too much load, two to four were called overloaded, for example for waits of 3,387 ms against 808 ms. Leaders changed 145 to 470 times.

**Cause.** A broker only had to wait four times as long as its median peer, however long that was. Each hand-over lowered the median for the next.

**Fix.** No broker is called overloaded while most of its peers hold writes back too, or are limited. A successor must hold none back.

**Cost.** A broker that is much worse off than its peers gets no relief while they are overloaded too.

**Tests.** `overload_that_all_share_moves_nothing_even_if_one_holds_writes_far_longer`.
