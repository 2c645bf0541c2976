# Writes stall for about 300 ms when a returned broker takes its leaderships back

Open. It loses nothing. A hand-over answers the batches that it drops as in doubt, and names no leader, so clients back off. [copying.md](../copying.md) has the details. No cure has been built, and there is no test.
