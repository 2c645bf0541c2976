//! Checks that the store still has an object as it was written.

use hawser_model::Offset;
use hawser_model::metadata::ManifestName;

use crate::command::{Failure, Reply};
use crate::object::Head;
use crate::objects::{Objects, fetch, fetch_head};

pub async fn verify_at(
    objects: &Objects,
    manifest: ManifestName,
    at: Offset,
) -> Result<Reply, Failure> {
    let entry = objects.at(manifest, at).await?;
    let damage = match verify(objects, entry.name(manifest)).await {
        Ok(_) => None,
        Err(Failure::Corrupt(damage)) => Some(damage),
        Err(failure) => return Err(failure),
    };
    Ok(Reply::Verified { object: entry.summary.into(), damage })
}

/// Reads all of an object from the store itself, whatever the cache has.
pub async fn verify(objects: &Objects, name: ManifestName) -> Result<Head, Failure> {
    let head = fetch_head(objects.port.clone(), name).await?;
    let checks = head.blocks.iter().map(async |block| {
        block.decode(name, &fetch(&objects.port, name, block.extent(name)).await?).map(drop)
    });
    futures::future::try_join_all(checks).await?;
    Ok(head)
}
