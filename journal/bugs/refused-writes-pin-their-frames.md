# Refused writes kept their whole frames in memory

Status: fixed, other

Fixed. A crash. The review's shell 3.

**How it showed.** Two connections of a user without rights held 1.9 GiB, with refused writes of 31 MiB whose answers waited behind a Fetch.

**Cause.** The answer held the topic's name, which was a slice of the request.

**Fix.** The name is copied when it is decoded, and is counted in the answer's size.

**Cost.** One small allocation for each topic of a Produce.

**Tests.** `the_name_that_an_answer_keeps_does_not_keep_the_frame` fails without the copy. The review's script holds, and so does its control.

**Review.** Read only. Nothing was found.
