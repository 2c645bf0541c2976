//! Tells the broker what a recovered disk holds.

use std::io;

use hawser_model::ReplicaId;

use crate::remnants::Remnants;
use crate::shared::Shared;
use crate::{Recovered, RecoveredReplica, RecoveredState};

pub fn report(shared: &Shared) -> io::Result<Recovered> {
    let replicas: Vec<ReplicaId> = shared.catalog.lock().logs().keys().copied().collect();
    let remnants = Remnants::recover(shared)?;
    // Reading comes first, since it may find corruption that the report must include.
    let states = replicas.iter().map(|&replica_id| read_state(shared, &remnants, replica_id));
    let states = states.collect::<io::Result<Vec<_>>>()?;
    let catalog = shared.catalog.lock();
    let replicas =
        catalog.logs().iter().zip(states).map(|((&replica_id, log), state)| RecoveredReplica {
            replica_id,
            partition: log.partition,
            start: log.start,
            committed: log.committed,
            adopted: log.adopted,
            marks: log.marks,
            bytes: log.bytes(),
            missing: log.missing(log.start..log.committed),
            state,
            uncommitted: log.uncommitted().collect(),
            lost_tail: catalog.lost_tails.contains(&replica_id),
        });
    Ok(Recovered {
        disk: shared.folder.label.disk,
        position: catalog.position,
        closed_by: catalog.closed_by,
        witness: catalog.witness,
        lossy: catalog.lossy,
        replicas: replicas.collect(),
    })
}

fn read_state(
    shared: &Shared,
    remnants: &Remnants,
    replica_id: ReplicaId,
) -> io::Result<Option<RecoveredState>> {
    let catalog = shared.catalog.lock();
    let log = &catalog.logs()[&replica_id];
    if log.saved.corrupt {
        return Ok(None);
    }
    let (file, in_memory) = (log.saved.file, log.saved.unwritten.clone());
    let (instance, since_save) = (log.instance, log.saved.at..log.committed);
    drop(catalog);

    let stored = file.map_or(Ok(Some(Vec::new())), |file| file.read(&shared.folder, replica_id))?;
    let replay = remnants.headers(shared, instance, since_save)?;
    Ok(stored.zip(replay).map(|(mut saved, replay)| {
        saved.extend(in_memory);
        RecoveredState { saved, replay }
    }))
}
