# `hawser produce` misread a file from Windows

Status: fixed, wrong answer

Found by a tester. Values ended in a carriage return, the first key began with a byte order mark, and a tombstone went to another key.

**Cause.** Lines were split at line feeds only.

**Fix.** One carriage return at the end of a line is dropped, and so is a mark at the start of the input.

**Test.** `a_file_from_windows_gives_the_same_records`.
