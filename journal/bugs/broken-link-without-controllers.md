# A broken link stopped transactions once all controllers were down

Status: fixed, other

Fixed. A stall. The check of the promises found it (P36).

**How it showed.** A link between two brokers was down, and then all controllers died. Writes went on, but four transactional producers of eight stopped.

**Cause.** Only the active controller [passed on a broken link's transaction messages](broken-link-leaves-transactions-open.md).

**Fix.** While no controller answers a broker, it also sends them through a third broker. Those that it reaches take turns.

**Cost.** A new message, from feature level 3. A partition whose ISR still has both ends of the link when the controllers go takes no writes, as when a follower dies then.

**Tests.** `transactions_go_round_a_broken_link_while_all_controllers_are_down` was seen to fail.

**Review.** `detours_do_no_harm_when_they_arrive_again_in_a_later_transaction` repeats them in both transaction protocols, and passes. The rest was only read. A detour cannot loop, since it is passed on only to its destination,
and no broker sends or passes on one below level 3. It is trusted as a direct message is: the greeting of each link checks the cluster's name and the addressee, and the third broker is believed about the sender.
