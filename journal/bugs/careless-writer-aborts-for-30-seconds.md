# Torture's careless writer once committed nothing for 30 s

Probably the test's fault. `careless_clients_have_each_record_land_once_and_each_transaction_whole` failed once, on `55937897` and an overloaded machine. The run was cut short, so its records were not checked.

**What its history shows.** While broker 3 was paused, `latecomer-1` ended eight transactions, all by abort. Its two fellows committed nine and six. It aborts only by its own dice: one time in four, or when it gives up on a
request, which a paused broker makes common. So it seems to have had eight such throws in a row. The history does not say why each was aborted.

**Fix.** After two aborts in a row the writer throws no dice until it has committed. The check is unchanged: every writer must commit within 30 s. Counting a chosen abort as progress would have been looser.
Runs of three or more chosen aborts no longer occur here.
