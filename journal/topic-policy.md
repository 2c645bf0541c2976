# Bounds on tenants' topics

Date: 2027-01-10. Status: current.

## The problem

A user who could create topics could make one with a single replica, a min ISR of 1 or endless retention, and nothing could turn deletion off.

## Options

- **Plug-ins,** as Kafka's policy classes are. They can express anything, but need a runtime in the controller, and each operator must write one.
- **Clamping** a request to the bounds. The tenant then has a topic that it did not ask for, and declarative tools see a difference for ever.
- **Refusing,** by a few floors and ceilings in the settings. The answer is `POLICY_VIOLATION`, with the rule.

Hawser refuses. There is no bound by default, since only the operator knows the right ones.

## What counts as a breach

- Only a request that takes a topic outside a bound, or further outside. Judging the whole topic would freeze each one that is older than the bound.
- The min ISR counts as no more than the replicas, since that is what it gives.
- Super users are bound too, since tools that act for tenants often log in as one. `exempt_topics` is the way round.
- The internal topics are exempt. So is what a mirror copies: a refusal there would halt a migration, and no tenant could mend it.

Setting a bound at run time needs feature level 6, since an older controller would not enforce it.

## What it does not do

A bound is for one topic. Nothing bounds the sum of a tenant's topics, and all tenants have the same bounds.
