# The manual's reset of a new share group locked its workers out

Status: fixed, wrong answer

**Found by** a model that tested the manual's commands, at `885b8202`.

**How it showed.** After `hawser group reset`, every share consumer was told that this is not a share group.

**Cause.** A group that did not exist counted as a consumer group.

**Fix.** It is a share group if it has such configs, or with `--share`. Otherwise the command says what it has made.

**Cost.** A DescribeConfigs for a new group.

**Test.** `a_reset_makes_a_share_group_if_it_has_the_configs_of_one_or_is_told_to`.
