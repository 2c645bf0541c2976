//! Checks that the store still has an object as it was written.

use hawser_model::Offset;
use hawser_model::metadata::ManifestName;

use crate::command::{Failure, Reply};
use crate::keys::{object_key, spare_key};
use crate::object::Head;
use crate::objects::{Objects, fetch, fetch_head_at};

pub async fn verify_at(
    objects: &Objects,
    manifest: ManifestName,
    at: Offset,
) -> Result<Reply, Failure> {
    let entry = objects.at(manifest, at).await?;
    let name = entry.name(manifest);
    let spare = fetch_head_at(&objects.port, name, spare_key(name)).await;
    let damage = match verify(objects, name).await.and(spare) {
        Ok(_) => None,
        Err(Failure::Corrupt(damage)) => Some(damage),
        Err(failure) => return Err(failure),
    };
    Ok(Reply::Verified { object: entry.summary.into(), damage })
}

/// Reads all of an object from the store itself, whatever the cache has. Damage is believed only if
/// it is found again, since it may have happened on the way.
pub async fn verify(objects: &Objects, name: ManifestName) -> Result<Head, Failure> {
    match read_whole(objects, name).await {
        Err(Failure::Corrupt(_)) => read_whole(objects, name).await,
        outcome => outcome,
    }
}

async fn read_whole(objects: &Objects, name: ManifestName) -> Result<Head, Failure> {
    let head = fetch_head_at(&objects.port, name, object_key(name)).await?;
    let checks = head.blocks.iter().map(async |block| {
        block.decode(name, &fetch(&objects.port, name, block.extent(name)).await?).map(drop)
    });
    futures::future::try_join_all(checks).await?;
    Ok(head)
}
