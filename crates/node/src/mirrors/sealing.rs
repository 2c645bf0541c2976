//! Keeps each mirror's password and key encrypted in the metadata, of which every node's disks have a copy.
//!
//! # Invariant
//!
//! They are sealed with the first line of the node secret, and only while every node must have that. One
//! broker seals them anew whenever that line changes, so they follow a rolling change of the secret.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_access::NodeSecret;
use hawser_mirror::topics::steward;
use hawser_model::metadata::{Cluster, Source};
use hawser_protocol::peer::admin::{MirrorChange, Request};
use tokio::sync::watch;

use super::{Home, Rights};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Seal {
    pub secret: Option<NodeSecret>,
    /// Some nodes may not have the secret.
    pub is_optional: bool,
}

impl Seal {
    fn in_force(&self, cluster: &Cluster) -> Option<&NodeSecret> {
        self.secret
            .as_ref()
            .filter(|_| !self.is_optional && cluster.feature_level() >= Source::SEALED_FROM)
    }

    /// Fails for a new source with a password or a key, if the nodes share no secret to encrypt that with.
    pub fn demand_for(&self, source: &mut Source) -> Result<()> {
        ensure!(
            source.secrets().count() == 0 || self.secret.is_some(),
            "the source's password or key would be readable on every node's disk; first give the \
             nodes a security.node_secret_file, with which it is encrypted"
        );
        Ok(())
    }

    /// The source as it is to be stored.
    pub fn close(&self, cluster: &Cluster, mut plain: Source) -> Source {
        if let Some(secret) = self.in_force(cluster) {
            plain.secrets().for_each(|it| it.0 = secret.seal(&it.0, &rand::random()));
            plain.is_sealed = plain.secrets().count() > 0;
        }
        plain
    }

    /// The source in the clear, and whether only the secret's first line was needed.
    pub fn open(&self, stored: &Source) -> Result<(Source, bool)> {
        let (mut source, mut is_by_first) = (Source { is_sealed: false, ..stored.clone() }, true);
        for it in source.secrets().filter(|_| stored.is_sealed) {
            (it.0, is_by_first) = self.secret.as_ref().and_then(|secret| secret.open(&it.0)).context(
                "its password or key is encrypted with another node secret; add that to \
                 security.node_secret_file as a second line, or delete the mirror and create it again",
            )?;
        }
        Ok((source, is_by_first))
    }

    /// `None` if it is stored as it should be, or cannot be opened.
    fn renewed(&self, cluster: &Cluster, stored: &Source) -> Option<Source> {
        let (plain, is_by_first) = self.open(stored).ok()?;
        Some(self.close(cluster, plain))
            .filter(|it| it.is_sealed != stored.is_sealed || !is_by_first)
    }
}

pub async fn keep_up(home: Arc<Home>, mut latest: watch::Receiver<Arc<Cluster>>) {
    while latest.changed().await.is_ok() {
        let cluster = Arc::clone(&latest.borrow_and_update());
        for mirror in cluster.mirrors().filter(|_| steward(&cluster) == Some(home.id)) {
            if let Some(new) = home.seal.renewed(&cluster, &mirror.source) {
                let change =
                    MirrorChange::Reseal { old: mirror.source.clone().into(), new: new.into() };
                home.relay
                    .ask(Rights::UNLIMITED, Request::Mirror(mirror.name.clone(), change))
                    .await;
                latest.mark_changed();
            }
        }
        tokio::time::sleep(TRY_AGAIN_AFTER).await;
    }
}
