# On disks that its load overfills, an outside scenario never saw the ISRs full

Status: not fixed

Nothing was stuck, and nothing was lost. Traced from the logs of one run of `mix-small-disks` on `ea781db6`, at a load average near 120.

**How it showed.** After a disk had been emptied, the checker waited 50 s for every ISR to be full, and gave up. It was taken for [a reserve that is too small](reserve-does-not-cover-later-needs.md).

**The trace.** The scenario's flood was still running, on disks of 128 MB with a retention of 25 s. The emptied disk was rebuilt within 3.3 s. From then on each disk filled up and was freed by retention every 2 to 10 s.
The controller logged that every partition had all its replicas in sync several times during the wait, each time for well under a second. The swings ended with the flood. No disk stayed full, and none lacked its reserve.

**What is the system's own.** Each swing moves nearly all leaders, [as was seen before](../redesign-check.md). A load that retains more than the disks hold must be refused somehow, and this way costs more than it need.
