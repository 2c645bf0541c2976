//! What cannot be read becomes a gap, is reported, and is kept. Nothing else takes its place.

use hawser_controller::Store;
use hawser_migrate::Outcome;
use hawser_storage::fs::{Access, BLOCK_BYTES, FileSystem};

use crate::{CONTROLLER, Contents, FIXTURES, OldDisk, WHOLE};

const SECTOR: usize = 512;

fn overwrite(disk: &OldDisk, name: &str, position: usize, bytes: &[u8]) {
    disk.fs.open(name, Access::Buffered).unwrap().write_at(position as u64, bytes).unwrap();
}

/// What the disk holds if it is migrated without damage. It is left as it was.
fn undamaged(disk: &OldDisk) -> Contents {
    let image = disk.fs.image();
    disk.migrate().unwrap();
    let contents = disk.contents();
    disk.fs.restore(&image);
    contents
}

/// The last file of this kind that has the text, and where it first has it.
fn find(disk: &OldDisk, kind: &str, text: &str) -> (String, usize) {
    let mut files = disk.files().into_iter().rev().filter(|(name, _)| name.ends_with(kind));
    let place = |bytes: &[u8]| bytes.windows(text.len()).position(|it| it == text.as_bytes());
    files.find_map(|(name, bytes)| Some((name, place(&bytes)?))).unwrap()
}

fn warnings(disk: &OldDisk) -> String {
    let Outcome::Converted { warnings } = disk.migrate().unwrap() else { panic!("it is not old") };
    warnings.join("\n")
}

fn serves(contents: &Contents, text: &str) -> bool {
    let mut batches = contents.logs.values().flat_map(|(batches, _)| batches);
    batches.any(|batch| batch.body.windows(text.len()).any(|it| it == text.as_bytes()))
}

#[test]
fn no_bad_sector_changes_a_batch_or_loses_one_silently() {
    for fixture in FIXTURES.into_iter().filter(|&it| it != "ab53891-killed") {
        let disk = OldDisk::of(fixture, 3);
        let (whole, image) = (undamaged(&disk), disk.fs.image());
        for (name, bytes) in disk.files() {
            let sectors = (0..).step_by(SECTOR).zip(bytes.chunks(SECTOR));
            for (position, sector) in sectors.filter(|(_, it)| it.iter().any(|&byte| byte != 0)) {
                disk.fs.restore(&image);
                overwrite(&disk, &name, position, &vec![0; sector.len()]);
                let story = format!("{fixture}: {name} at {position}");

                let is_reported = warnings(&disk).contains(&format!("{name}.aside"));

                let Contents { recovered, logs } = disk.contents();
                let may_be_short =
                    recovered.lossy || recovered.replicas.iter().any(|it| it.lost_tail);
                for (partition, (all, _)) in &whole.logs {
                    let (batches, gaps) = &logs[partition];
                    assert!(batches.iter().all(|it| all.contains(it)), "{story}");
                    for lost in all.iter().filter(|it| !batches.contains(it)) {
                        let is_gap = gaps.iter().any(|gap| {
                            gap.start < lost.header.end() && lost.header.end() <= gap.end
                        });
                        assert!(is_reported && (is_gap || may_be_short), "{story}");
                    }
                }
            }
        }
    }
}

/// Behind a lost header, the frames of level 2 are the very bytes that one large record could hold.
#[test]
fn frames_that_a_record_could_hold_are_never_taken_from_behind_a_lost_header() {
    let cases =
        [(".segment", "sorted"), (".journal", "unsorted"), (".journal", "after the checkpoint")];
    for (kind, label) in cases {
        let disk = OldDisk::of("ab53891-stopped", 1);
        let text = format!("{label} none parcel 38");
        let (name, _) = find(&disk, kind, &text);
        overwrite(&disk, &name, if kind == ".segment" { 0 } else { BLOCK_BYTES }, &[0; 8]);
        let damaged = disk.fs.read(&name).unwrap();

        assert!(warnings(&disk).contains("must come from other replicas"), "{label}");

        // A record's value follows its length.
        let text = format!("{}{text}", char::from(2 * text.len() as u8));
        assert!(serves(&undamaged(&OldDisk::of("ab53891-stopped", 1)), &text));
        assert!(!serves(&disk.contents(), &text), "{label}");
        assert!(disk.fs.read(&format!("{name}.aside")).unwrap() == damaged);
    }
}

#[test]
fn one_flipped_bit_in_a_journal_or_a_keyed_segment_costs_nothing() {
    for (fixture, kind) in [("ab53891-stopped", ".journal"), ("5c5b1b09-stopped", ".segment")] {
        let disk = OldDisk::of(fixture, 1);
        let (whole, image, (name, at)) =
            (undamaged(&disk), disk.fs.image(), find(&disk, kind, "none parcel 16"));
        for byte in (at - 150..at + 10).step_by(3) {
            disk.fs.restore(&image);
            disk.fs.flip_bit(&name, 8 * byte as u64 + 3);

            assert_eq!(disk.migrate().unwrap(), WHOLE, "{name} at {byte}");

            assert!(disk.contents().logs == whole.logs);
        }
    }
}

#[test]
fn a_blank_last_write_is_damage_unless_its_outline_was_never_begun() {
    for is_torn in [false, true] {
        let disk = OldDisk::of("upgraded-killed", 1);
        let (name, _) = find(&disk, ".journal", "open 2");
        let outline = name.replace("journal", "outline");
        // The outline of the file in which the key arrived has no key itself.
        let (bytes, mut last, mut next) = (disk.fs.read(&outline).unwrap(), 0, 0);
        let number = |at: usize| u32::from_le_bytes(*bytes[at..].first_chunk().unwrap()) as usize;
        while next < bytes.len() {
            (last, next) = (next, next + 16 + number(next + 6));
        }
        overwrite(&disk, &name, number(last + 16), &[0; SECTOR]);
        overwrite(&disk, &outline, last, &[0; 16]);
        if is_torn {
            disk.fs.open(&outline, Access::Buffered).unwrap().resize(last as u64).unwrap();
        }

        assert_eq!(warnings(&disk).is_empty(), is_torn);

        let found = disk.contents().recovered;
        assert_eq!((found.lossy, found.damaged_end), (false, !is_torn));
    }
}

#[test]
fn damage_in_a_controllers_log_is_reported_and_what_follows_is_kept() {
    let disk = OldDisk::of("5c5b1b09-stopped", CONTROLLER);
    let log = disk.fs.read("metadata.log").unwrap();
    let last = log.iter().rposition(|&byte| byte != 0).unwrap() / BLOCK_BYTES;
    overwrite(&disk, "metadata.log", (last - 3) * BLOCK_BYTES, &[0; SECTOR]);

    assert!(warnings(&disk).contains("other controllers"));

    Store::peek(&disk.fs, &disk.owner).unwrap();
    let kept = disk.fs.read("metadata.corrupted").unwrap();
    assert!(kept.chunks(BLOCK_BYTES).any(|it| Some(it) == log.chunks(BLOCK_BYTES).nth(last)));
}

#[test]
fn a_controllers_log_with_a_damaged_label_does_not_pass_for_current() {
    let disk = OldDisk::of("5c5b1b09-stopped", CONTROLLER);
    disk.fs.flip_bit("metadata.log", 100);

    assert!(warnings(&disk).contains("other controllers"));
}

#[test]
fn the_check_warns_of_a_damaged_metadata_log_while_there_is_a_way_back() {
    let disk = OldDisk::of("5c5b1b09-stopped", CONTROLLER);
    let check = || {
        hawser_migrate::Folder::lock(std::sync::Arc::new(disk.fs.clone()))
            .unwrap()
            .check(&disk.owner)
            .unwrap()
    };
    assert!(check().is_empty());

    disk.fs.flip_bit("metadata.log", 100);

    assert!(check().concat().contains("the metadata log is damaged"));
}
