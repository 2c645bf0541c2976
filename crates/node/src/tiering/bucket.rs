//! Carries a request to S3, Google Cloud Storage, Azure or a folder.
//!
//! # Invariant
//!
//! A write to a folder is fsynced, with its directories, before it succeeds. No error's text has a
//! credential, although stores quote them in their refusals.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use hawser_tiering::{Request, Response, StoreError};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, Error, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::sync::OnceCell;

use crate::config::{Cloud, StoreLocation};

/// A request may take this long, and as long again as its bytes take at the next.
const LEAST_PATIENCE: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_PER_SECOND: u64 = 128 << 10;

pub struct Bucket {
    location: StoreLocation,
    /// Opened by the first request that can, since a folder or a key file may come late.
    store: OnceCell<Arc<dyn ObjectStore>>,
}

impl Bucket {
    pub fn new(location: StoreLocation) -> Self {
        Self { location, store: OnceCell::new() }
    }

    pub async fn call(&self, request: Request) -> Result<Response, StoreError> {
        let seconds = LEAST_PATIENCE.as_secs() + request.bytes() / SLOWEST_BYTES_PER_SECOND;
        let is_read = matches!(request, Request::Get { .. });
        match tokio::time::timeout(Duration::from_secs(seconds), self.carry(request)).await {
            Ok(Ok(response)) => Ok(response),
            Ok(Err(Error::NotFound { .. })) if is_read => Err(StoreError::NotFound),
            Ok(Err(error)) => Err(StoreError::Failed(describe(error))),
            Err(_) => Err(StoreError::Failed(format!("it gave no answer in {seconds} s"))),
        }
    }

    async fn carry(&self, request: Request) -> object_store::Result<Response> {
        let location = self.location.clone();
        let open = async || tokio::task::spawn_blocking(|| open(location)).await?;
        let store = self.store.get_or_try_init(open).await?;
        match request {
            Request::Put { key, parts } => {
                store.put(&key.into(), parts.into_iter().collect()).await.map(|_| Response::Done)
            }
            Request::Get { key, range } => {
                let path = Path::from(key);
                match store.get_range(&path, range.clone()).await {
                    // A range beyond the end of an object that was cut has no error of its own.
                    Err(error @ Error::Generic { .. }) => {
                        let is_cut = store.head(&path).await.is_ok_and(|it| it.size < range.end);
                        is_cut.then(|| Response::Bytes(Default::default())).ok_or(error)
                    }
                    outcome => outcome.map(Response::Bytes),
                }
            }
            Request::List { folder, after, most } => {
                let objects = match after.is_empty() {
                    true => store.list(Some(&folder.into())),
                    false => store.list_with_offset(Some(&folder.into()), &Path::parse(after)?),
                };
                // The clouds list in order, and a folder does not.
                let is_sorted = matches!(self.location, StoreLocation::Cloud(..));
                let objects = objects.take(if is_sorted { most } else { usize::MAX });
                let mut keys: Vec<String> =
                    objects.map_ok(|it| it.location.into()).try_collect().await?;
                keys.sort_unstable();
                keys.truncate(most);
                Ok(Response::Keys(keys))
            }
            Request::Folders { folder } => {
                let folders =
                    store.list_with_delimiter(Some(&folder.into())).await?.common_prefixes;
                Ok(Response::Keys(folders.iter().map(|it| format!("{it}/")).collect()))
            }
            Request::Delete { keys } => {
                let mut outcomes =
                    store.delete_stream(stream::iter(keys).map(|it| Ok(it.into())).boxed());
                while let Some(outcome) = outcomes.next().await {
                    if !matches!(outcome, Err(Error::NotFound { .. })) {
                        outcome?;
                    }
                }
                Ok(Response::Done)
            }
        }
    }
}

fn open(location: StoreLocation) -> object_store::Result<Arc<dyn ObjectStore>> {
    let (cloud, url) = match location {
        StoreLocation::Cloud(cloud, url) => (cloud, url),
        StoreLocation::Folder(path) => {
            let folder = LocalFileSystem::new_with_prefix(path)?;
            return Ok(Arc::new(folder.with_fsync(true).with_automatic_cleanup(true)));
        }
    };
    let prefix = Path::from_url_path(url.path())?;
    // The three builders share these methods, but no trait. Plain HTTP is used only for an endpoint
    // that the environment names, and the library's timeout would ignore a request's size.
    macro_rules! build {
        ($builder:expr, $key:ident) => {
            Arc::new(PrefixStore::new(
                $builder
                    .with_url(url)
                    .with_config($key::Client(ClientConfigKey::AllowHttp), "true")
                    .with_config($key::Client(ClientConfigKey::Timeout), "1h")
                    .with_retry(RetryConfig { max_retries: 3, ..RetryConfig::default() })
                    .build()?,
                prefix,
            ))
        };
    }
    Ok(match cloud {
        // Each upload is read back, so signing its body would only cost CPU: 0.7 s for each GB.
        Cloud::Amazon => {
            build!(AmazonS3Builder::from_env().with_unsigned_payload(true), AmazonS3ConfigKey)
        }
        Cloud::Google => build!(GoogleCloudStorageBuilder::from_env(), GoogleConfigKey),
        Cloud::Azure => build!(MicrosoftAzureBuilder::from_env(), AzureConfigKey),
    })
}

/// The library's own text may leave out the first cause, such as a refused connection or certificate.
fn describe(error: Error) -> String {
    let error = anyhow::Error::from(error);
    let (text, cause) = (error.to_string(), error.root_cause().to_string());
    without_secrets(&if text.contains(&cause) { text } else { format!("{text}: {cause}") })
}

/// Keeps only the code of a response's body, and drops the logins and the signed queries of URLs.
fn without_secrets(error: &str) -> String {
    let (message, body) = error.split_at(error.find(['<', '{']).unwrap_or(error.len()));
    let code = body.split_once("<Code>").and_then(|(_, it)| Some(it.split_once('<')?.0));
    let words = message.split_whitespace().map(|it| it.split_once('?').map_or(it, |it| it.0));
    let words = words.map(|it| it.rsplit_once('@').map_or(it, |it| it.1));
    Vec::from_iter(words.chain(code)).join(" ")
}

#[cfg(test)]
mod tests {
    use hawser_tiering::MemoryStore;

    use super::*;

    #[test]
    fn a_refusal_keeps_its_code_and_loses_keys_and_signatures() {
        let error = "PUT https://a/b?sig=SECRET in 1s: 403: <?xml?><Error><Code>ExpiredToken</Code>\
                     <Token-0>SECRET</Token-0></Error>";
        assert_eq!(without_secrets(error), "PUT https://a/b in 1s: 403: ExpiredToken");
        assert_eq!(without_secrets("GET http://user:SECRET@a/b"), "GET a/b");
    }

    #[tokio::test]
    async fn a_folder_that_comes_late_answers_as_the_simulators_store_does() {
        let (scratch, mut twin) = (tempfile::tempdir().unwrap(), MemoryStore::default());
        let path = scratch.path().join("share");
        let bucket = Bucket::new(StoreLocation::Folder(path.clone()));
        let put =
            |key: &str| Request::Put { key: key.into(), parts: vec!["ab".into(), "cd".into()] };
        let get = |key: &str, range| Request::Get { key: key.into(), range };
        let list =
            |after: &str| Request::List { folder: "a/".into(), after: after.into(), most: 3 };
        assert!(matches!(bucket.call(get("a/1/x", 0..1)).await, Err(StoreError::Failed(_))));
        std::fs::create_dir(path).unwrap();

        for request in ["a/1/y", "a/10/x", "ab/x", "a/1/x", "a/2/x"].map(put).into_iter().chain([
            get("a/1/x", 1..3),
            get("a/1/x", 3..9),
            get("a/1/x", 7..9),
            get("a/1/z", 0..1),
            list(""),
            list("a/1/y"),
            Request::Folders { folder: String::new() },
            Request::Delete { keys: ["a/1/z", "a/1/x", "a/1/y"].map(String::from).into() },
            Request::Folders { folder: "a/".into() },
            list(""),
        ]) {
            assert_eq!(bucket.call(request.clone()).await, twin.apply(&request), "{request:?}");
        }
    }
}
