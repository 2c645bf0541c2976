//! Objects outlive releases, so a change to their format must not go unnoticed.

use hawser_model::{LeaderEpoch, Offset, Timestamp};
use hawser_protocol::batch::Builder;
use hawser_protocol::peer::backfill::Chunk;
use hawser_tiering::{Head, NewObject, Write};

use crate::rig::{Rig, SMALL};

#[test]
fn the_format_of_heads_is_unchanged() {
    hawser_golden::check::<Head>("head");
}

#[test]
fn the_format_of_horizons_is_unchanged() {
    hawser_golden::check::<hawser_tiering::Horizons>("horizons");
}

#[test]
fn the_keys_and_the_layout_of_objects_are_unchanged() {
    let mut rig = Rig::new(0, SMALL);
    for offset in (0..2).map(Offset::new) {
        let batch = Builder::new().record(Timestamp::new(5), None, Some(b"parcel")).finish();
        let batches = vec![batch.place(offset, LeaderEpoch::new(1), Timestamp::new(6))];
        let chunks = vec![Chunk { range: offset..offset + 1, batches }];
        let object = Some(NewObject {
            range: offset..offset + 1,
            chunks,
            aborted: Vec::new(),
            committed: Default::default(),
        });
        let write = Write { object, ..rig.draft(0) };
        rig.commit(write);
    }
    let objects = rig.store.objects.iter().flat_map(|(key, bytes)| [key.as_bytes(), bytes]);
    hawser_golden::check_bytes("objects", &Vec::from_iter(objects).concat());
}
