//! The shell around the state machines.
