# One user could take all of a broker's share sessions

Status: fixed, security

**Found by** a model that tested the known bugs, at `885b8202`.

**How it showed.** Beside 2,000 idle sessions, another team's fetches were all refused.

**Cause.** The limits were one count for all users.

**Fix.** The user with the most gives up the session that it used longest ago.

**Cost.** That session's locks end.

**Test.** `the_user_with_most_share_sessions_gives_way_to_one_with_fewer`.
