//! Loads the TLS files, at the start and whenever they have changed.
//!
//! # Invariant
//!
//! No files are used with which nodes cannot link. A certificate that clients accept is replaced
//! only by another such. One that they would refuse is taken at the start, since they may be set not
//! to check it.

use anyhow::Result;

use super::credentials::{Alternatives, Credentials, Pems};
use super::proof;
use crate::config::{Config, ListenerSettings, TlsFiles};

pub struct Loader {
    /// The table of the settings that name the files.
    table: String,
    files: TlsFiles,
    alternatives: Alternatives,
    peer_host: String,
    kafka_host: String,
    loaded: Option<Pems>,
}

impl Loader {
    pub fn new(config: &Config, listener: ListenerSettings) -> Self {
        let as_voter = config.controllers.iter().find(|voter| voter.id == config.id);
        // A named listener's clients must not be able to join as nodes either.
        let needs_peer_ca = listener.name.is_none()
            || listener.tls.client_ca.is_some() && !config.demands_node_secret();
        Self {
            table: listener.key("tls"),
            files: TlsFiles {
                peer_ca: config.tls.peer_ca.clone().filter(|_| needs_peer_ca),
                ..listener.tls.clone()
            },
            alternatives: Alternatives {
                passwords: !listener.sasl.is_empty(),
                node_secret: config.demands_node_secret(),
                links_nodes: listener.name.is_none(),
            },
            peer_host: as_voter.map_or(config.advertised_peer(), |it| &it.address).host.clone(),
            kafka_host: listener.advertised.host.clone(),
            loaded: None,
        }
    }

    /// `None` if the files are those in use. Files that were refused are tried again, since a
    /// certificate may only not have been valid yet.
    pub fn load(&mut self, in_use: Option<&Credentials>) -> Result<Option<Credentials>> {
        let pems = Pems::read(&self.table, &self.files)?;
        if self.loaded.as_ref() == Some(&pems) {
            return Ok(None);
        }
        let credentials = pems.credentials(self.alternatives)?;
        proof::links_nodes(&credentials, &self.peer_host)?;
        if let Some(old) = in_use.filter(|old| proof::serves_clients(old, &self.kafka_host).is_ok())
        {
            proof::serves_clients(&credentials, &self.kafka_host)?;
            proof::keeps_intermediates(&credentials, old)?;
        }
        self.loaded = Some(pems);
        Ok(Some(credentials))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

    use super::*;

    type Flaw = fn(&mut CertificateParams);

    const FLAWS: [(Flaw, &str); 4] = [
        (|it| it.extended_key_usages = vec![ClientAuth], "serverAuth"),
        (|it| it.not_after = rcgen::date_time_ymd(2001, 1, 1), "until 2001"),
        (|it| it.not_before = rcgen::date_time_ymd(3001, 1, 1), "from 3001"),
        (|it| it.subject_alt_names.clear(), "does not name 127.0.0.1"),
    ];

    fn authority() -> CertifiedIssuer<'static, KeyPair> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
    }

    /// Why such a certificate is refused at the start, and why as the renewal of a sound one.
    fn refusals(covers_peers: bool, is_foreign: bool, flaw: Flaw) -> [Option<String>; 2] {
        let (folder, ours, foreign) = (tempfile::tempdir().unwrap(), authority(), authority());
        let (own, root) = (folder.path().join("own"), folder.path().join("root"));
        let issue = |issuer, flaw: Flaw| {
            let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
            flaw(&mut params);
            let key = KeyPair::generate().unwrap();
            let certificate = params.signed_by(&key, issuer).unwrap();
            fs::write(&own, key.serialize_pem() + &certificate.pem()).unwrap();
        };
        fs::write(&root, ours.pem()).unwrap();
        let mut config = Config::default();
        (config.tls.certificate, config.tls.key) = (Some(own.clone()), Some(own.clone()));
        config.tls.peer_ca = covers_peers.then_some(root);
        let mut running = Loader::new(&config, config.main_listener());
        issue(&ours, |_| {});
        let sound = running.load(None).unwrap();

        issue(if is_foreign { &foreign } else { &ours }, flaw);

        [Loader::new(&config, config.main_listener()).load(None), running.load(sound.as_ref())]
            .map(|outcome| outcome.err().map(|why| format!("{why:#}")))
    }

    #[test]
    fn a_certificate_with_which_nodes_cannot_link_is_never_used() {
        let outcomes = FLAWS.iter().map(|(flaw, _)| refusals(true, false, *flaw));
        for why in outcomes.chain([refusals(true, true, |_| {})]).flatten() {
            assert!(why.unwrap().contains("nodes cannot link"));
        }
        assert_eq!(refusals(true, false, |_| {}), [None, None]);
    }

    #[test]
    fn a_renewal_must_bring_the_intermediates_that_clients_need() {
        let named = |name: &str| {
            let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
            params.distinguished_name.push(rcgen::DnType::CommonName, name);
            let owner = if name == "other root" { "Other" } else { "Depot" };
            params.distinguished_name.push(rcgen::DnType::OrganizationName, owner);
            params
        };
        let authority = |name: &str, issuer: Option<&CertifiedIssuer<KeyPair>>| {
            let (mut params, key) = (named(name), KeyPair::generate().unwrap());
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            match issuer {
                Some(issuer) => CertifiedIssuer::signed_by(params, key, issuer).unwrap(),
                None => CertifiedIssuer::self_signed(params, key).unwrap(),
            }
        };
        let [root, other_root] = ["root", "other root"].map(|name| authority(name, None));
        let upper = authority("upper", Some(&root));
        let [lower, sibling] = ["lower", "sibling"].map(|name| authority(name, Some(&upper)));
        let file = tempfile::NamedTempFile::new().unwrap();
        let install = |issuer: &CertifiedIssuer<KeyPair>, chain: &str| {
            let key = KeyPair::generate().unwrap();
            let own = named("node").signed_by(&key, issuer).unwrap();
            fs::write(&file, own.pem() + chain + &key.serialize_pem()).unwrap();
        };
        let mut config = Config::default();
        config.tls.certificate = Some(file.path().to_owned());
        for (issuer, chain, lacking) in [
            (&lower, String::new(), Some("lower")),
            (&lower, lower.pem(), None),
            (&sibling, String::new(), Some("sibling")),
            (&sibling, lower.pem() + &upper.pem(), Some("sibling")),
            (&sibling, sibling.pem() + &upper.pem(), None),
            (&root, String::new(), None),
            (&other_root, String::new(), None),
        ] {
            install(&lower, &(lower.pem() + &upper.pem()));
            let mut loader = Loader::new(&config, config.main_listener());
            let in_use = loader.load(None).unwrap();

            install(issuer, &chain);

            match (loader.load(in_use.as_ref()).map(drop), lacking) {
                (Err(why), Some(name)) => assert!(why.to_string().contains(name), "{why}"),
                (outcome, _) => assert_eq!(outcome.is_ok(), lacking.is_none(), "{outcome:?}"),
            }
        }
    }

    #[test]
    fn a_certificate_that_is_only_for_servers_links_nodes() {
        let only_serves: Flaw = |it| it.extended_key_usages = vec![ServerAuth];
        assert_eq!(refusals(true, false, only_serves), [None, None]);
    }

    #[test]
    fn a_certificate_that_clients_would_refuse_does_not_replace_one_that_they_take() {
        for (flaw, cause) in FLAWS {
            let [at_the_start, as_a_renewal] = refusals(false, false, flaw);
            assert_eq!(at_the_start, None);
            assert!(as_a_renewal.unwrap().contains(cause), "{cause}");
        }
        assert_eq!(refusals(false, true, |_| {}), [None, None]);
    }
}
