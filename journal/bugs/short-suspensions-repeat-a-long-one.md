# After one long suspension, each short one delayed all expiry by as long

Status: fixed, other

Fixed at feature level 5. Late expiry (P54), which lost nothing. Found by a tester.

**How it showed.** A broker's machine was frozen for 70 s, and later for 0.1 s every few seconds. A record with a retention of 10 s, written after the long freeze, went after 81 s.

**Cause.** All [suspensions](suspended-broker-stamps-early.md) were merged into one, with the longest length and the latest end.

**Fix.** Only those of like length are merged: under 1 s, under 16 s, under 256 s, and the rest. A broker reports only those that the controller's last reply lacked.

**Cost.** A suspension still counts as the longest so far of its class. So a second one of over 256 s delays expiry by the first one's length, if that was longer. Each age takes three more comparisons.

**Test.** `short_suspensions_do_not_delay_expiry_by_an_earlier_long_one`.
