# A partition took no write for 30 s, with slow disks and a paused broker

Open, and not explained. It lost nothing. Seen once, at the source in torture's seed 4606 of the variety `mirrored`, on a machine with over three times as much work as cores. There is no test.
