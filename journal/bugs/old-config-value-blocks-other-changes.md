# A value that an earlier release had accepted kept a topic's other configs from being changed

Status: fixed, other

Fixed. A stop. Caused by [the check of configs that have no effect](config-without-effect-takes-any-text.md), and seen by its reviewer.

**How it showed.** A topic had `flush.ms=-1` from `ab53891`. After the upgrade, a change of its `retention.ms` was refused with `INVALID_CONFIG`.

**Cause.** Every override was checked again at every change.

**Fix.** A config that has no effect is checked only when its value changes.

**Cost.** None.

**Tests.** `such_a_value_from_an_earlier_release_holds_up_no_other_change` failed before the fix.

**Review.** Read only, and no fault found. A value passes unchecked only if the topic has that very value, and it has no effect.
