# A quota turned accepted jobs into dead letters

Status: fixed, wrong answer

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** With 30 members under one `consumer_byte_rate`, 700 of 1,500 jobs came again and 200 became letters.

**Cause.** A connection waited out the debt of all members, with its acknowledgements in the socket and its locks running.

**Fix.** A member in debt is heard at once and gets no records. Under `request_rate` it is heard early while it holds records.

**Cost.** It is told a throttle time of 100 ms at most, and polls meanwhile.

**Test.** `a_member_in_debt_for_bytes_may_acknowledge_at_once_and_gets_no_records`, `a_member_in_debt_for_requests_is_heard_only_until_it_has_acknowledged`.
