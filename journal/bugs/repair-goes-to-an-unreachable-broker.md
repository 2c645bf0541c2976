# A repair goes to a broker that no other reaches, and stays there

Open. Found by the tester of the core, on `f8a60b92`.

**How it shows.** One broker reaches the controllers but no broker, and another dies. Half of the repairs copy nothing, beside a healthy spare. The status calls them stalled.

**Cause.** Placement never asks which links are broken, and `controller/state_machine/repair.rs` gives up a target only for its disk's health. No fix has been tried.

**Test.** `repairs_avoid_a_broker_that_no_other_reaches` is expected to fail.
