//! A certificate authority of a test's own, which writes PEM files.

use std::fs;

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType, IsCa, KeyPair,
};
use tempfile::TempDir;

/// Its files last as long as it does.
pub struct Authority {
    issuer: CertifiedIssuer<'static, KeyPair>,
    dir: TempDir,
}

impl Authority {
    pub fn new() -> Result<Self> {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, "authority");
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;
        let authority = Self { issuer, dir: tempfile::tempdir()? };
        fs::write(authority.root(), authority.issuer.pem())?;
        Ok(authority)
    }

    /// The path of its own certificate.
    pub fn root(&self) -> String {
        self.dir.path().join("root.pem").display().to_string()
    }

    /// The path of one file, with the key and then a certificate whose subject is
    /// `CN=name,O=Depot`.
    pub fn issue(&self, name: &str) -> Result<String> {
        self.issue_for_host(name, "127.0.0.1")
    }

    pub fn issue_for_host(&self, name: &str, host: &str) -> Result<String> {
        let (key, mut params) = (KeyPair::generate()?, CertificateParams::new([host.into()])?);
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::OrganizationName, "Depot");
        params.distinguished_name.push(DnType::CommonName, name);
        let certificate = params.signed_by(&key, &self.issuer)?;
        let path = self.dir.path().join(name);
        fs::write(&path, key.serialize_pem() + &certificate.pem())?;
        Ok(path.display().to_string())
    }
}
