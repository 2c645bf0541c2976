//! Stories of clients and one coordinator, which may be replaced at any moment.

mod classic;
mod consumer;
mod dormant;
mod large;
mod memory_budget;
mod migration;
mod offsets;
mod rebalances;
mod records;
mod share;
mod share_states;
mod silence;
mod stage;
mod transactions;
mod workload;
