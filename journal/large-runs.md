# Large runs are written once

2027-01-08. Current. It refines [log-structured.md](log-structured.md).

## The problem

Sorting took 4.0 of the 10.8 CPU seconds that a GB of large batches cost, and half of the device's bytes. It bought nothing: a run of 256 KiB is read at 70% of the bandwidth even by a device of 300 operations a second.
The roofline for storage is one checksum and one write of each byte on each replica.

## The options

Leaving large runs alone is easy. The trouble is their neighbours: a journal file could be freed only as a whole, and every disk has some small or compacted replica, such as one of `__consumer_offsets`.

| Option | Why not |
|---|---|
| Tolerate waste up to an eighth, and then sort everything | Deleted records would stay on the disk for as long as the large runs beside them. With an eighth of small batches, all is still written twice |
| Sort a file once anything in it is deleted | On a real disk that is every file |
| Write large runs to files of their own | A third fsync, a second write path, and topics with different retention still share files. [It was there once](writing-once.md) |
| **Punch holes around what is needed** | chosen. Files with corrupt batches had that already, so the two became one mechanism |

A file is due for holes when the number of segments that span it has changed, which the checkpoint records. So nothing has to remember what was deleted, and a restart loses no work.
The space that is left is asked of the file system. One that has no holes therefore shows waste, and gets sorted as before.
Rounds are 30 s apart, since segments expire one after another and the file may soon be free as a whole.
