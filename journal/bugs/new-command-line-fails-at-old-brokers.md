# Amid a rolling upgrade, the new command line failed without naming the cause

Status: fixed, other

Fixed. A tester got "missing field `starts`" from `mirror status`, the advice to give `--force` from `promote`, and an empty message from `restore`.

**Cause.** The brokers of `f8a60b92` lack some routes, and their survey of a source has no log starts.

**Fix.** The survey is asked of the other brokers too, so one upgraded broker is enough. Otherwise every command puts an unknown route, or an answer of another shape, down to the release.

**Rejected.** A default for `starts`: an old broker's survey also lacks the doubts, so it would pass for complete.

**Test.** `an_unknown_route_and_an_answer_of_another_shape_are_put_down_to_the_release`.
