# A deleted user could finish a half-done login over HTTP, at any later time

Status: fixed, security

Fixed. Security. The review's shell 1, and a sibling that we found while fixing it.

**How it showed.** A user sent the first message of a SCRAM login, and kept the connection open with health checks. Half a minute after its deletion it
sent the second, with a request that deleted a topic. The sibling: a user sent a request's headers while its password was good, and the body later.

**Cause.** A login went by a copy of the credential that it took at its first message. The HTTP port then worked out the user's rights from the name alone,
and did so before the body had arrived.

**Fix.** A `User` keeps the credential that it proved, and `Rights::of` gives no rights at all once that credential is gone from the metadata. There is no other
way to a logged-in user's rights, so no port can forget the check. The last step of a login makes it too. The HTTP port authorizes a request again when
all of it has arrived. No deadline was needed.

**Cost.** None.

**Tests.** `a_half_done_login_cannot_be_finished_once_its_password_is_gone`, which fails without the check in `Proving::finish`, and
`a_deleted_user_cannot_finish_a_request_whose_body_it_held_back`, which fails on ab53891.

**Review.** A deleted user sent 42 kinds of request to each broker on connections that it had opened before, and all were closed. New logins over HTTP were refused by a broker and a controller.
