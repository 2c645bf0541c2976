# A source that was restored from a backup took the copy's offsets and retention back with it

Status: fixed, lost data

Fixed. A tester restored a source. The copy halted and kept its records, but had deleted or rewound a group's offset. It had also taken the backup's short retention, so a forced promotion deleted all records.

**Cause.** Offsets were followed until a halt was recorded, which can take 15 s, and configs even after that.

**Fix.** Once the source has been out of sight, a partition's offsets and its topic's configs are followed only after its leader has fetched from the source again. That fetch checks the leader epoch and the last batch. It takes feature level 5.
Configs that keep at least as much are always followed. At first they were not, and a second tester saw in the code that an offline partition would keep a longer retention from the copy. [Rights still went back](restored-source-takes-the-copys-rights.md).

**Rejected by argument.** Waiting for the whole comparison. It can take hours, in which a longer retention would not be followed either. So a restored source that has written the same last batch again is believed until the comparison halts the copy.

**Cost.** Offsets and configs arrive up to 0.25 s later.

**Tests.** `a_longer_retention_reaches_the_copy_while_a_partition_is_offline`, `a_copy_keeps_its_offsets_and_configs_when_its_source_goes_back_to_a_backup`.
