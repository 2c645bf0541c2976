//! Makes the folder that stands in for an object store fail again and again, whatever else goes on.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::time::sleep;

use super::operator::Desk;
use crate::record::Pen;

/// While a file has the folder's place, every request fails.
pub async fn interrupt(folder: PathBuf, mut rng: StdRng, pen: Pen, desk: Desk) {
    let file = folder.with_extension("down");
    fs::write(&file, "").expect("the trial's folder is writable");
    loop {
        sleep(Duration::from_millis(rng.random_range(2000..6000))).await;
        // The store is up when the trial ends.
        let _seat = desk.lock().await;
        for (state, millis) in [("down", rng.random_range(100..2500)), ("up", 0)] {
            renameat_with(CWD, &folder, CWD, &file, RenameFlags::EXCHANGE).expect("both exist");
            pen.note(format!("the object store is {state}"));
            sleep(Duration::from_millis(millis)).await;
        }
    }
}
