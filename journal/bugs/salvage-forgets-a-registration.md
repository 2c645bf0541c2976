# A salvage forgot the registration of a running broker, which then exited

Status: fixed, other

Fixed. A stop. Found by the simulator.

**How it showed.** Restored controllers registered a broker before its disks had opened, and halted when they did. The controller that then salvaged had restarted, and did not know
that the registration was committed. The salvaged metadata listed the broker's previous process, so the running one took itself for displaced.

**Cause.** The broker had two versions of the metadata, its disks' copy and the one in its memory, and offered only the first. Only the second listed its process.

**Fix.** It offers and sends both.

**Cost.** None.

**Tests.** `a_salvage_keeps_a_registration_that_only_the_brokers_memory_has` fails without the fix.

**Review.** It held in stories in which each broker in turn crashed before the salvage, and returned after 1, 4 or 10 s. By reading, the extra version replaces another only if it has that one's last structural change.
