# A disk counted as gone when its broker's mounts were swapped

Status: fixed, lost data

Found by a tester of the core.

**How it showed.** All nodes were killed, and two holders came back with old images. The third's two disks had changed paths, and the intact one opened 4 s late. A leader was elected without it, an
acknowledged record was lost, and the status said Healthy. With no old images, a clean restart skipped billions of offsets.

**Cause.** A disk was marked as replaced as soon as any other opened at its path, although it might be about to open at another.

**Fix.** A known disk that opens at another's path replaces nothing: the other is then expected at the path that was left. [The case of an empty disk stays open](empty-disk-beside-a-path-that-cannot-be-opened.md).

**Cost.** A dead disk whose path another has taken is awaited until an empty one is at the path that was left, or an operator removes it.

**Test.** `a_disk_is_not_gone_while_it_may_be_at_a_path_that_has_not_opened`.

**Review.** Both cases that showed it pass on real processes. In 14 crashes of all nodes, a broker's three mounts were shuffled and opened in a random order, mostly with one emptied. The cluster was healthy at once, with every record.
By reading, a dead disk whose path a sibling has taken is now awaited until an empty one is at the path that was left, or an operator removes it. [A disk that was replaced earlier](replaced-disk-makes-its-successor-gone.md) still made its successor gone, which has been fixed since.
