# On XFS a disk counted as full with hundreds of MiB free

Status: fixed, other

**How it showed.** With a reserve of 255 MiB, writes stopped nine times, with 79 to 290 MiB free.

**Cause.** A file was grown by `fallocate` from offset 0. XFS demands free space for the whole range, even for what is allocated. So the reserve could not grow once less than its size was free. All tests ran on ext4.

**Fix.** Only the new part is asked for, unless the file has holes.

**Tests.** `xfs::a_reserve_can_grow_although_less_than_its_size_is_free`. All of `full_file_system.rs` now runs on both file systems.
