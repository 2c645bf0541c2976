# Long group ids made one scrape of `/metrics` take hundreds of megabytes

Status: fixed, other

Fixed. A crash. The review's shell 10.

**How it showed.** 800 groups with ids of 32,000 control characters made a scrape of 717 MB.

**Cause.** Each series had the whole id, escaped, and nothing bounded their number.

**Fix.** An id of over 255 bytes is cut, and ends in a hash. The groups' series take at most 48 MiB. The largest groups are left out first, and `hawser_groups_left_out` counts them.

**Cost.** A broker with more than about 60,000 groups does not show the lag of all.

**Tests.** `long_ids_are_shortened_and_stay_distinct` and `a_flood_of_groups_neither_swells_a_scrape_nor_hides_an_ordinary_group`. Seen to fail with the fix switched off. The review's script, which failed before, passes.

**Review.** Read only. Nothing was found.
