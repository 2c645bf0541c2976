# `hawser migrate --check` dropped its warning of a damaged metadata log

Status: fixed, other

Fixed. Found by a tester. The warning came only with the migration, when there was no way back.

**Cause.** `Folder::check` threw away the outcome that it had worked out.

**Fix.** The check prints it. It no longer assumes that there are other controllers. Damage to a broker's records is still found only while they are copied.

**Test.** `the_check_warns_of_a_damaged_metadata_log_while_there_is_a_way_back`.
