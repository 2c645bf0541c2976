# At feature level 2, a controller that loaded a snapshot could serve a late repeat again

Status: fixed, wrong answer

Fixed. A wrong answer. Found by reading [the fix for repeated requests](repeated-request-is-applied-twice.md).

**Cause.** A snapshot of level 2 has no field for the requests whose replies have been forgotten.

**Fix.** It stores them in the place of its oldest reply, under an id that no request has. The previous release keeps that entry like any other, until it is pushed out.

**Cost.** One reply fewer of 256 survives such a snapshot.

**Tests.** `a_snapshot_of_level_2_remembers_every_request_that_was_served` fails without the fix.

**Review.** Read only. The previous release takes the packed entry for the oldest reply, which nobody asks for.
