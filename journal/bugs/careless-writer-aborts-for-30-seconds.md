# Torture's careless writer once committed nothing for 30 s

Status: not fixed

Probably the test's fault. `careless_clients_have_each_record_land_once_and_each_transaction_whole` failed once, on `55937897` and an overloaded machine. The run was cut short, so its records were not checked.

**What its history shows.** While broker 3 was paused, `latecomer-1` ended eight transactions, all by abort. Its two fellows committed nine and six. It aborts only by its own dice: one time in four, or when it gives up on a
request, which a paused broker makes common. So it seems to have had eight such throws in a row. The history does not say why each was aborted.

**Fix.** Dice alone could fail the check, so it was wrong. The careless writers must now end a transaction within 30 s, and a fourth, which throws no dice, must commit one.
At first the writers stopped throwing dice after two aborts. That changed the load, since no late request met three chosen aborts any more, and it was taken back.
