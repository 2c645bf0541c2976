# A restore took a share that was away, or a folder that it could not read, for lost objects

Status: fixed, wrong answer

**Found by.** Testers of tiering.

**How it showed.** A share was unmounted for three seconds. The restore hung, or with `--accept-loss` gave up every remaining object. A folder of mode 0444 was restored as an empty partition.

**Cause.** The library says "not found" of a missing bucket or root too, and its listing of a folder leaves out what it cannot examine.

**Fix.** "Not found" is believed only of a store that has the broker's first sign before and after. At first any content was enough, but the tester's script still failed, probably because an upload that was under way had made a folder in the bare mount point. Folders are listed by code that fails instead. A loss also takes a roll call. Likewise, a deletion that is answered with "not found" is checked by a listing, a listing out of order is sorted, `AWS_ALLOW_HTTP` is honoured, and a credentials URL without its token file is refused.

**Cost.** A missing object takes three more requests. `AWS_ALLOW_HTTP` has no test.

**Tests.** `a_restore_gives_up_nothing_while_its_share_is_away`, `a_restore_does_not_take_a_folder_that_it_cannot_read_for_an_empty_one`, `a_share_that_is_away_has_no_missing_objects_and_no_empty_folders`,
`a_deletion_that_is_not_found_counts_only_if_its_keys_are_gone`, `a_page_has_the_first_keys_although_the_store_lists_in_no_order`.
