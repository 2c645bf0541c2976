# After a salvage, a truthful `hawser resume` used offsets again

Status: fixed, wrong answer

Fixed. Lost records (P3, P6, P40). Found on real processes, by doing what the status said.

**How it showed.** One of three nodes with both roles was stopped. The other two took 60 records, and then lost their disks. The controllers recovered unasked, and the status gave
`hawser resume --empty-disks`. The cluster was then healthy without those records, and used their offsets again. No disk had been restored.
It was the same with two intact brokers that were only late, after `hawser controller recover`.

**Cause.** The newest copy of the metadata was the stopped broker's own, which still listed it as a holder. `resume` takes any holder to have every committed record unless a disk was restored,
but emptied controllers forget a release just as restored ones do.

**Fix.** A salvage marks each partition until it has a leader again. If as many of its replicas as its min ISR are unheard, they may have been the whole ISR, and the comparison ends in a loss.
That covers `resume`, standing consent, `remove-broker` and `remove-disk`. The status names `hawser resume --restored`, which skips offsets.

Nothing shows that a survivor was in sync: even one that kept running may have been cut off. But an operator may know, and says so with `hawser resume --in-sync`, which skips nothing.
The simulator's operator does, since its budget of faults spares a holder. Without that word, 2 of the first 55 reckless seeds waited for ever, with every record intact.

**Test.** `a_holder_whose_release_the_controllers_have_lost_leads_only_beyond_skipped_offsets`.
