# Cold reads of large batches

2027-01-10. Current.

**The problem.** Replaying large batches from the device cost three times the CPU that Kafka takes. A third of it was `fadvise(WILLNEED)`, which fills the page cache a page at a time.

## The options

A small C program read runs of 1 MB from a cold file on ext4, opening it anew for each as a walk does. A consumer reads only leaders, so it took 12, 4 or 1 of each 12 runs.
The machine was busy, and its read-ahead is 8 MiB. Two turns each, in s/GB of CPU and MB/s.

| | all runs | 4 of 12 | 1 of 12 |
|---|---|---|---|
| a probe, `WILLNEED` and `pread`, as it was | 0.78, 0.69; 810 to 930 | 0.62, 0.51; 1,050 to 1,200 | 0.61, 0.62; 1,070 |
| `pread` alone | 0.45, 0.43; 1,500 | 0.56, 0.65; 800 to 870, **reading 2.1 times the bytes** | 0.50, 0.55; 1,000 |
| `FADV_RANDOM` and `pread` | 0.56, 0.52; 1,000 | 0.64, 0.56; 950 | 0.61, 0.60; 930 |
| **direct** | 0.08, 0.08; 2,800 | 0.08, 0.09; 2,800 | 0.05, 0.07; 2,970 |

**A wrong guess:** that [leaving it to the read-ahead of the kernel](lean-requests.md#large-batches-and-history) would save a third. It does for a reader of the whole file. In a journal it reads the batches of followers too, and saves nothing.

## What was chosen

A client reads adjoining runs of 256 KiB or more past the page cache, if the cache says that it lacks them. The price is that a later reader does not find them cached. So three kinds of read still fill the cache:

- The 16 that follow a step back in the same replica. Readers that replay together make such steps all the time, and so share each read but the first.
- All on a device that has under about 100 MB/s to spare, or lacks operations. There the device is scarcer than the cores.
- All on a file system that does not say what it has cached.

On a quiet machine `hawser-bench card cold` then took **0.71 s/GB in place of 1.34,** at 1,909 MB/s against 1,733, in one short run each. Kafka was not run beside it, and has taken 0.47 to 0.58 on another machine.

A group that replays a fast device after another has finished reads the device again, where it used to find what the cache had kept.
