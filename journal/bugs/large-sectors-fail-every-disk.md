# On sectors over 4 KiB every disk failed

Status: fixed, other

Found by a tester, on XFS with sectors of 16 KiB. `node --check` passed, and after a second every write failed with "Invalid argument".

**Cause.** Direct I/O was turned on wherever the flag was taken, and is aligned to 4 KiB.

**Fix.** A file stays buffered if `statx` asks for a larger alignment.

**Test.** None in the repository, since such a device takes Linux 6.15. The tester's script, on a loop device, failed before and holds now.
