# `hawser move` advised a flag that does not exist

Status: fixed, other

Fixed. Found by the tester of the operator's tools, on `f8a60b92`.

The refusal of a move that changes the number of replicas named `--change-replicas`. The flag had been renamed to `--change-replication-factor`, and neither the message nor its test in `moves.rs` had. Both now have that name.
