# The admin's commands stayed at a cut-off broker, and answered wrongly

Status: fixed, wrong answer

Fixed. Broken promises P60 and P14. Found by a tester.

**How it showed.** The first bootstrap broker was cut off. `topic list` showed a deleted topic and exited with 0, `status` advised starting controllers that ran, and `user delete` failed.

**Cause.** A command took the first broker that answered. A broker without its lease closes other users' connections, which moves them on, but serves the admin, who may have to recover the cluster.

**Fix.** A broker that hears no controller adds `hawser.out.of.touch` to its answer about `hawser.identity`. A command tries such brokers last, and takes no topic metadata from one that is also cut off from most brokers.
It is a second config because earlier commands take all that follows the identity's slash for the `boot`.

**Cost.** While no controller is active, each request of a command first connects to every bootstrap address, and waits for a silent one. A command that needs a topic fails if it is given only a cut-off broker.
A broker takes a few seconds to notice a cut, and `status` at a cut-off broker alone still tells what that broker sees.

**Tests.** `the_admins_commands_pass_over_a_broker_that_hears_no_controller` and `no_command_lists_the_topics_of_a_broker_that_is_cut_off`.
