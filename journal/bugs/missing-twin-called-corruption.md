# A twin that a full disk had given up was logged as corruption

Status: fixed, wrong answer

Fixed. A wrong answer. Found by the check of the promises on `f60cc9d`, and caused by keeping producer state twice.

**How it showed.** After a disk had been full, a broker whose bytes nobody had touched logged "found corruption" for a `.twin` file.

**Cause.** A full disk gives the twin up on purpose, and the scrub cannot tell that from damage.

**Fix.** The log says that the twin lacks pieces, and names both causes.

**Cost.** None.

**Tests.** None: only the message changed.

**Review.** Only read. The new message is given for twins alone, and damage to the first copy is still called corruption.
