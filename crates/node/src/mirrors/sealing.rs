//! Keeps each mirror's password and key encrypted in the metadata, of which every node's disks have a copy.
//!
//! # Invariant
//!
//! None is taken unless every node must have the node secret, and none that is sealed is ever stored in the clear
//! again. They are sealed with the secret's first line. One broker seals them anew whenever that line changes, so they
//! follow a rolling change of the secret. It also seals those that an earlier release stored in the clear.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_access::NodeSecret;
use hawser_mirror::topics::steward;
use hawser_model::metadata::{Cluster, Concealed, Source, SourceTls};
use hawser_protocol::peer::admin::{MirrorChange, Request};
use tokio::sync::watch;

use super::{Home, Rights};
use crate::tls::pem_files;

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

    /// Fails for a new source with a password or a key, unless every node has the secret to encrypt that with.
    pub fn demand_for(&self, cluster: &Cluster, plain: &Source) -> Result<()> {
        let step = match &self.secret {
            None => "give the nodes a security.node_secret_file, with which it is encrypted",
            Some(_) if self.is_optional => "turn security.node_secret_optional off",
            Some(_) => "run `hawser features upgrade`",
        };
        let is_exposed = Source { is_sealed: false, ..plain.clone() }.is_exposed();
        ensure!(
            !is_exposed || self.in_force(cluster).is_some(),
            "the source's password or key would be readable on every node's disk; first {step}"
        );
        Ok(())
    }

    /// The source as it is to be stored.
    pub fn close(&self, cluster: &Cluster, plain: Source) -> Source {
        let mut source = Source { is_sealed: false, ..plain };
        for file in certificate_files(&mut source) {
            file.0 = pem_files::without_keys(&file.0);
        }
        if let Some(secret) = self.in_force(cluster) {
            source.secrets().for_each(|it| it.0 = secret.seal(&it.0, &rand::random()));
            source.is_sealed = source.secrets().count() > 0;
        }
        source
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

    /// `None` if it is stored as it should be, or cannot be opened or sealed now.
    fn renewed(&self, cluster: &Cluster, stored: &Source) -> Option<Source> {
        self.in_force(cluster)?;
        let (plain, is_by_first) = self.open(stored).ok()?;
        let (mut old, mut new) = (stored.clone(), self.close(cluster, plain));
        let had_keys = certificate_files(&mut old).ne(certificate_files(&mut new));
        (had_keys || new.is_sealed != stored.is_sealed || !is_by_first).then_some(new)
    }
}

/// They are stored in the clear, and people keep keys in them too.
fn certificate_files(source: &mut Source) -> impl Iterator<Item = &mut Concealed> {
    source.tls.iter_mut().flat_map(|SourceTls { authorities, identity }| {
        identity.iter_mut().map(|(chain, _)| chain).chain([authorities])
    })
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

#[cfg(test)]
mod tests {
    use hawser_access::Secret;
    use hawser_model::FeatureLevel;
    use hawser_model::metadata::Record;

    use super::*;

    fn seal(is_optional: bool) -> (Seal, Cluster) {
        let (mut cluster, lines) = (Cluster::default(), b"sixteen or more bytes".to_vec());
        cluster.apply(&Record::FeatureLevel(FeatureLevel::NEWEST));
        (Seal { secret: NodeSecret::new(&Secret::new(lines)), is_optional }, cluster)
    }

    /// With one file for the authority, the certificate and the key.
    fn source() -> Source {
        let own = rcgen::generate_simple_self_signed([]).unwrap();
        let file = Concealed((own.signing_key.serialize_pem() + &own.cert.pem()).into_bytes());
        let tls = SourceTls { authorities: file.clone(), identity: Some((file.clone(), file)) };
        Source { tls: Some(tls), ..Source::default() }
    }

    #[test]
    fn a_key_in_a_file_of_certificates_is_stored_only_sealed() {
        let ((seal, cluster), plain) = (seal(false), source());
        let mut earlier = seal.close(&cluster, plain.clone());
        certificate_files(&mut earlier)
            .for_each(|it| it.clone_from(&plain.tls.as_ref().unwrap().authorities));

        for mut stored in [plain.clone(), earlier].map(|it| seal.renewed(&cluster, &it).unwrap()) {
            assert_eq!(seal.renewed(&cluster, &stored), None);
            assert!(seal.open(&stored).unwrap().0.secrets().eq(plain.clone().secrets()));
            assert!(stored.secrets().all(|it| pem_files::private_key(&it.0).is_err()));
            for file in certificate_files(&mut stored) {
                assert!(pem_files::private_key(&file.0).is_err());
                assert!(pem_files::certificates(&file.0).is_ok());
            }
        }
    }

    #[test]
    fn while_the_node_secret_is_optional_no_key_is_taken_or_unsealed() {
        let ((required, cluster), (optional, _)) = (seal(false), seal(true));
        let stored = required.close(&cluster, source());

        assert!(optional.demand_for(&cluster, &source()).is_err());
        assert!(optional.demand_for(&cluster, &Source::default()).is_ok());
        assert_eq!(optional.renewed(&cluster, &stored), None);
        assert!(optional.open(&stored).is_ok());
    }
}
