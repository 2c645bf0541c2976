//! Tells the broker what a recovered disk holds.

use std::io;

use hawser_model::ReplicaId;
use hawser_protocol::batch::BatchHeader;

use super::verify::walk_past_gaps;
use crate::catalog::{Catalog, Log};
use crate::files::Files;
use crate::frame::Scanner;
use crate::fs::Access;
use crate::metadata_file;
use crate::name::{JournalId, Name};
use crate::reads::with_corrupt_headers;
use crate::recovered::{Recovered, RecoveredReplica, RecoveredState};
use crate::walk::Purpose;

/// The journal has been replayed from the file `replayed_from`.
pub fn report(
    files: &Files,
    catalog: &mut Catalog,
    replayed_from: JournalId,
) -> io::Result<Recovered> {
    read_unsaved_files(files, catalog, replayed_from)?;
    // Reading comes first, since it may find corruption that the report must include.
    let replicas = Vec::from_iter(catalog.logs().keys().copied());
    let states = replicas.into_iter().map(|replica_id| read_state(files, catalog, replica_id));
    let states = states.collect::<io::Result<Vec<_>>>()?;
    let contents = &catalog.contents;
    let replicas =
        contents.logs.iter().zip(states).map(|((&replica_id, log), state)| RecoveredReplica {
            replica_id,
            partition: log.partition,
            start: log.start,
            committed: log.committed,
            adopted: log.adopted,
            marks: log.marks,
            bytes: log.history.bytes(),
            missing: log.missing(log.start..log.committed),
            state,
            uncommitted: log.tail().collect(),
            lost_tail: contents.lost_tails.contains(&replica_id)
                || catalog.severed.contains_key(&replica_id),
            severed: log.severed().collect(),
            is_only_severed: !contents.lost_tails.contains(&replica_id),
        });
    let metadata = metadata_file::recover(&files.folder)?;
    let witnesses = contents.witness.into_iter().chain(metadata.as_ref().map(|it| it.witness));
    Ok(Recovered {
        disk: files.folder.label.disk,
        position: contents.position,
        closed_by: contents.closed_by,
        witness: witnesses.max_by_key(|it| it.position),
        lossy: contents.lossy,
        damaged_end: contents.damaged_end,
        rows: Default::default(),
        replicas: replicas.collect(),
        metadata,
        credit_bytes: 0,
    })
}

/// The batches since each replica's last save are in the files that were replayed, or scattered
/// over the one before. Reading that through is much quicker than picking them out one by one.
fn read_unsaved_files(
    files: &Files,
    catalog: &Catalog,
    replayed_from: JournalId,
) -> io::Result<()> {
    let Some((&id, &bytes)) = catalog.contents.sealed.range(..replayed_from).next_back() else {
        return Ok(());
    };
    if catalog.logs().values().filter_map(Log::oldest_unsaved_file).any(|oldest| oldest <= id) {
        let mut scanner = Scanner::open(&files.folder, Name::Journal(id), Access::Buffered, bytes)?;
        let step = 4 * files.options.piece_bytes();
        (0..bytes)
            .step_by(step as usize)
            .try_for_each(|from| scanner.bytes(from..from + step).map(drop))?;
    }
    Ok(())
}

fn read_state(
    files: &Files,
    catalog: &mut Catalog,
    replica_id: ReplicaId,
) -> io::Result<Option<RecoveredState>> {
    let log = &catalog.logs()[&replica_id];
    let stored = match log.saved.file {
        _ if log.saved.corrupt || log.pages.any_is_lost() => None,
        Some(file) => file.read(&files.folder, replica_id)?,
        None => Some(Vec::new()),
    };
    let Some(mut saved) = stored else { return Ok(None) };
    saved.extend(log.saved.inline.iter().cloned());

    let (unsaved, mut headers) = (log.saved.at..log.committed, Vec::new());
    walk_past_gaps(files, catalog, replica_id, unsaved.clone(), Purpose::Reading, &mut |it| {
        headers.push(it.header)
    })?;
    let replay = with_corrupt_headers(headers, &catalog.logs()[&replica_id], unsaved.clone());
    let follow = |next, header: &BatchHeader| (header.base == next).then(|| header.end());
    let is_whole = replay.iter().try_fold(unsaved.start, follow) >= Some(unsaved.end);
    Ok(is_whole.then_some(RecoveredState { saved, replay }))
}
