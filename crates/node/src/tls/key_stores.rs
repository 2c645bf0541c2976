//! Turns PKCS#12 stores, encrypted keys and DER files into plain PEM, in memory.
//!
//! # Invariant
//!
//! No error quotes the file or its password.

use anyhow::{Context, Result, anyhow, bail, ensure};
use hawser_access::Secret;
use p12_keystore::{KeyStore, KeyStoreEntry, Pkcs12Archive, Pkcs12ImportPolicy};
use pem::Pem;
use pkcs8::EncryptedPrivateKeyInfoRef;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;

use super::certificate::Certificate;
use super::pem_files;

const CERTIFICATE: &str = "CERTIFICATE";
const KEY: &str = "PRIVATE KEY";
const ENCRYPTED_KEY: &str = "ENCRYPTED PRIVATE KEY";
const CONVERSION: &str = "convert it with `openssl pkcs12 -legacy -in FILE -noenc -out store.pem`";

/// What opens the files that are encrypted.
pub struct Password<'a> {
    pub secret: Option<&'a Secret>,
    /// The setting or option that gives it.
    pub source: &'a str,
}

impl Password<'_> {
    /// Opens a file with a certificate and its chain, its key, or both.
    pub fn open_identity(&self, file: &[u8]) -> Result<Vec<u8>> {
        self.open(file, || {
            let store = self.unlock(|it| KeyStore::from_pkcs12(file, it, Pkcs12ImportPolicy::Strict))?;
            let keys = store.entries().filter(|(_, it)| matches!(it, KeyStoreEntry::PrivateKeyChain(_)));
            ensure!(
                keys.count() <= 1,
                "that store has several keys; take one out with `keytool -importkeystore -srckeystore \
                 FILE -srcalias NAME -destkeystore one.p12`"
            );
            let (_, own) = store.private_key_chain().context("that store has no key with a certificate")?;
            let chain = own.certs().iter().map(|it| Pem::new(CERTIFICATE, it.as_der()));
            Ok(chain.chain([Pem::new(KEY, own.key().as_der())]).collect())
        })
    }

    /// Opens a file of trusted certificates. As in Java, the chain of a key in a store is not trusted.
    pub fn open_authorities(&self, file: &[u8]) -> Result<Vec<u8>> {
        self.open(file, || {
            let store = self.unlock(|it| Pkcs12Archive::from_pkcs12(file, it))?;
            let trusted = store.certs.iter().filter(|it| it.trusted || store.keys.is_empty());
            let trusted = Vec::from_iter(trusted.map(|it| Pem::new(CERTIFICATE, it.cert.as_der())));
            ensure!(!trusted.is_empty(), "that store trusts no certificate; give a trust store");
            Ok(trusted)
        })
    }

    fn open(&self, file: &[u8], as_store: impl FnOnce() -> Result<Vec<Pem>>) -> Result<Vec<u8>> {
        let sections = match file {
            [0x30, 0x80, 2, 1, 3, ..]
            | [0x30, 0x82, _, _, 2, 1, 3, ..]
            | [0x30, 0x83, _, _, _, 2, 1, 3, ..] => as_store()?,
            _ if Certificate::parse(file).is_ok() => vec![Pem::new(CERTIFICATE, file)],
            _ if PrivateKeyDer::try_from(file).is_ok() => vec![Pem::new(KEY, file)],
            _ if EncryptedPrivateKeyInfoRef::try_from(file).is_ok() => {
                vec![Pem::new(ENCRYPTED_KEY, file)]
            }
            _ => pem_files::sections(file)?,
        };
        let plain = sections.into_iter().map(|it| match it.tag() {
            ENCRYPTED_KEY => self.decrypt(it.contents()),
            _ => Ok(it),
        });
        Ok(pem::encode_many(&plain.collect::<Result<Vec<_>>>()?).into_bytes())
    }

    fn decrypt(&self, key: &[u8]) -> Result<Pem> {
        let key = EncryptedPrivateKeyInfoRef::try_from(key).ok().context(
            "the key is encrypted with an obsolete cipher; encrypt it anew with `openssl pkcs8 -topk8 \
             -v2 aes256 -provider default -provider legacy -in FILE -out key.pem`",
        )?;
        let plain = self.secret.and_then(|it| key.decrypt(it.expose()).ok());
        Ok(Pem::new(KEY, plain.ok_or_else(|| self.does_not_fit())?.as_bytes()))
    }

    /// A trust store often has no password, although the key store beside it has one.
    fn unlock<T>(&self, read: impl Fn(&str) -> p12_keystore::Result<T>) -> Result<T> {
        let password = String::from_utf8_lossy(self.secret.map_or(b"", Secret::expose));
        match read(&password).or_else(|error| read("").or(Err(error))) {
            Ok(store) => Ok(store),
            Err(p12_keystore::error::Error::MacError(_)) => Err(self.does_not_fit()),
            Err(error) => bail!("that PKCS#12 store cannot be read ({error}); {CONVERSION}"),
        }
    }

    fn does_not_fit(&self) -> anyhow::Error {
        match self.secret {
            Some(_) => anyhow!("the password in {} does not open that file", self.source),
            None => anyhow!("that file is encrypted; give its password in {}", self.source),
        }
    }
}
