# A killed upload left records in a folder store for good

Status: fixed, other

**Found by.** A tester of tiering.

**How it showed.** `KEY#1` outlived its deleted topic.

**Cause.** The library hides its staged files from listings.

**Fix.** Folders are listed without the library, and sweeps and purges delete the keys that they find.

**Cost.** None.

**Tests.** `a_purge_takes_what_a_killed_upload_has_staged`.
