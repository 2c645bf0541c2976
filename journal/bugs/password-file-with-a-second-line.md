# A second line in a password file became part of the password

Status: fixed, other

**How it showed.** The admin's password file had a second line of spaces. `hawser node --check` passed, the node started, and the visible password was called wrong.

**Fix.** A node and the command line refuse a password or token file of more than one line, as `hawser user set` did already.

**Test.** `a_password_has_one_line`.
