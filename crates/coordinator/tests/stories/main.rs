//! Stories of clients and one coordinator, which may be replaced at any moment.

mod classic;
mod consumer;
mod large;
mod migration;
mod offsets;
mod room;
mod stage;
mod transactions;
