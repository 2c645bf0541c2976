//! Keeps the outcomes of a producer id that its transactional id no longer has, for a partition that
//! has lost one of its markers.
//!
//! They become the state of an idle transactional id of their own, which no client can name. So they
//! make no later transaction's record larger, and they expire as any idle id does.

use hawser_model::ProducerIdentity;

use super::state::{Phase, State};
use crate::Name;

const PREFIX: &str = "\0retired-";

pub fn is_reserved(id: &str) -> bool {
    id.starts_with(PREFIX)
}

/// Takes a former producer id's markers out of a state, before those of the next can replace them.
pub fn split_off(state: &mut State) -> Option<(Name, State)> {
    let id = state.markers.producer().filter(|id| *id != state.producer.id)?;
    let markers = state.markers.retire();
    let producer = ProducerIdentity { id, epoch: Default::default() };
    let phase = Phase::Idle { last: None };
    let retired = State { producer, former: None, markers, phase, ..state.clone() };
    Some((format!("{PREFIX}{id}").as_str().into(), retired))
}
