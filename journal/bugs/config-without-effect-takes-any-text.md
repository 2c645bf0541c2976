# `flush.ms=banana` was accepted

Status: fixed, wrong answer

Fixed. A wrong answer. The review's clients 6.

**How it showed.** The topic configs that have no effect took any text, where Kafka refuses a value of the wrong type.

**Cause.** Their values were not looked at.

**Fix.** Where the default is a number or a boolean, the value must be one too.

**Cost.** A topic that already has such a value keeps it.

**Tests.** `a_setting_that_has_no_effect_still_takes_only_values_of_its_type`, which fails without the check.

**Review.** A topic that `ab53891` had made with `flush.ms=-1` and `preallocate=no` opened after a rolling upgrade, and took writes. A change to another of its configs was refused with `INVALID_CONFIG`, since every override is checked again. That [is fixed](old-config-value-blocks-other-changes.md).
