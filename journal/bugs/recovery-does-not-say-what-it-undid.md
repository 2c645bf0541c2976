# `hawser controller recover` did not say what it undid, and the status exited with 1 until then

Status: fixed, other

Fixed. Found by two testers.

**How it showed.** `--from` gave up topics, users and settings, and printed only that a controller was active. While restarted controllers waited for brokers, `hawser status` exited with 1, which means no answer.

**Cause.** Nothing compared the two histories. The command line took the controllers' wait for an error.

**Fix.** The controller that recovers compares the chosen history with each other one at hand, its own dropped log among them. It logs the differences, and from feature level 5 on the command prints them.
A tester found an earlier recovery's list printed after a mere restart, so it is printed only after the choice of a history.
What only absent nodes had cannot be listed, so the command names those nodes. The status exits with 3 during a wait that a command can end.

**Tests.** `a_recovery_that_gives_up_a_history_lists_what_it_has_undone`, `one_command_gives_up_a_second_cluster`, `the_status_names_the_command_that_recovers_emptied_controllers_without_a_broker`.
