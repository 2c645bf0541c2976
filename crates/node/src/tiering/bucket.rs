//! Carries a request to S3, Google Cloud Storage, Azure or a folder.
//!
//! # Invariant
//!
//! A write to a folder is fsynced, with its directories, before it succeeds. No error's text has a
//! credential, although stores quote them in their refusals. "Not found" is said only of a store that was there
//! before and after: a missing bucket, or a share that is not mounted, is a failure.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use hawser_tiering::{Request, Response, StoreError};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::list::PaginatedListStore;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, Error, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::sync::{OnceCell, Semaphore};

use super::{folder, strays};
use crate::config::{Cloud, StoreLocation};
use crate::process::contain_panic;

/// A request may take this long, and as long again as its bytes take at the next.
const LEAST_PATIENCE: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_PER_SECOND: u64 = 128 << 10;
/// A put or a deletion in a folder cannot be cancelled, so while a share hangs, each keeps its thread and its bytes.
const MOST_CHANGES_IN_FOLDER: usize = 12;

pub struct Bucket {
    location: StoreLocation,
    /// Opened by the first request that can, since a folder or a key file may come late.
    store: OnceCell<Opened>,
    changes_in_folder: Arc<Semaphore>,
    /// A key that the store is known to have, and that nothing puts again.
    pub anchor: OnceLock<String>,
}

struct Opened {
    store: Arc<dyn ObjectStore>,
    /// A cloud's whole bucket, which can be listed by any start of a key, and the start of all keys in the store.
    bucket: Option<(Arc<dyn PaginatedListStore>, String)>,
}

impl Bucket {
    pub fn new(location: StoreLocation) -> Self {
        let changes_in_folder = Semaphore::new(MOST_CHANGES_IN_FOLDER).into();
        Self { location, store: OnceCell::new(), changes_in_folder, anchor: OnceLock::new() }
    }

    pub async fn call(&self, request: Request) -> Result<Response, StoreError> {
        match (&request, &self.location) {
            (Request::Get { .. }, _) => match self.send(request.clone()).await {
                Err(StoreError::NotFound) => {}
                outcome => return outcome,
            },
            // A cloud fails a listing of a bucket that is missing.
            (Request::List { .. } | Request::Folders { .. }, StoreLocation::Folder(_)) => {}
            _ => return self.send(request).await,
        }
        self.ensure_there().await?;
        let outcome = self.send(request).await;
        self.ensure_there().await.and(outcome)
    }

    /// All keys in a folder, ascending.
    pub async fn list(&self, folder: String) -> Result<Vec<String>, StoreError> {
        self.send(Request::List { folder, after: String::new(), most: usize::MAX }).await.map(keys)
    }

    pub async fn folders(&self, folder: String) -> Result<Vec<String>, StoreError> {
        self.send(Request::Folders { folder }).await.map(keys)
    }

    /// Puts an empty object.
    pub async fn mark(&self, key: String) -> Result<(), StoreError> {
        self.send(Request::Put { key, parts: Vec::new() }).await.map(drop)
    }

    /// By the store's own clock, which is read from a new object.
    pub async fn age_of(&self, key: &str) -> Result<Duration, StoreError> {
        let probe = format!("{key}.clock");
        self.mark(probe.clone()).await?;
        let age = async {
            let store = &self.opened().await?.store;
            let now = store.head(&probe.as_str().into()).await?.last_modified;
            Ok((now - store.head(&key.into()).await?.last_modified).to_std().unwrap_or_default())
        };
        let age = within(LEAST_PATIENCE.as_secs(), age).await?;
        self.send(Request::Delete { keys: vec![probe] }).await?;
        age.map_err(|error| StoreError::Failed(describe(error)))
    }

    /// A bare mount point is not always empty, since a write may have been under way when the share went.
    async fn ensure_there(&self) -> Result<(), StoreError> {
        let is_there = match self.anchor.get().and_then(|key| Some((key, key.rsplit_once('/')?.0)))
        {
            Some((key, folder)) => self.list(format!("{folder}/")).await?.contains(key),
            None => !self.folders(String::new()).await?.is_empty(),
        };
        let why = "it shows no sign of this broker. See that it is mounted";
        is_there.then_some(()).ok_or_else(|| StoreError::Failed(why.into()))
    }

    async fn send(&self, request: Request) -> Result<Response, StoreError> {
        let seconds = LEAST_PATIENCE.as_secs() + request.bytes() / SLOWEST_BYTES_PER_SECOND;
        let is_read = matches!(request, Request::Get { .. });
        within(seconds, self.carry(request)).await?.map_err(|error| match error {
            Error::NotFound { .. } if is_read => StoreError::NotFound,
            error => StoreError::Failed(describe(error)),
        })
    }

    async fn opened(&self) -> object_store::Result<&Opened> {
        let location = self.location.clone();
        let open = async || tokio::task::spawn_blocking(|| open(location)).await?;
        self.store.get_or_try_init(open).await
    }

    /// In a folder, it keeps its place until it ends, even if its caller has given up.
    async fn change(
        &self,
        work: impl Future<Output = object_store::Result<Response>> + Send + 'static,
    ) -> object_store::Result<Response> {
        let StoreLocation::Folder(_) = self.location else { return work.await };
        let place = self.changes_in_folder.clone().acquire_owned().await;
        tokio::spawn(work.inspect(|_| drop(place))).await?
    }

    async fn carry(&self, request: Request) -> object_store::Result<Response> {
        if let StoreLocation::Folder(root) = self.location.clone()
            && !matches!(request, Request::Put { .. } | Request::Get { .. })
        {
            let deletes = matches!(request, Request::Delete { .. });
            let work = async move {
                let outcome =
                    tokio::task::spawn_blocking(move || in_folder(&root, request)).await?;
                outcome.map_err(|it| Error::Generic { store: "folder", source: it.into() })
            };
            return if deletes { self.change(work).await } else { work.await };
        }
        let Opened { store, bucket } = self.opened().await?;
        let store = store.clone();
        match request {
            Request::Put { key, parts } => {
                let put = async move { store.put(&key.into(), parts.into_iter().collect()).await };
                self.change(put.map_ok(|_| Response::Done)).await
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
                let mut rest = objects.map_ok(|it| String::from(it.location)).fuse();
                let mut keys: Vec<String> = rest.by_ref().take(most).try_collect().await?;
                // Nearly all stores list in order, but the library does not promise it.
                if !keys.is_sorted() {
                    keys.extend(rest.try_collect::<Vec<_>>().await?);
                    keys.sort_unstable();
                }
                keys.truncate(most);
                Ok(Response::Keys(keys))
            }
            Request::Folders { folder } => {
                let folders =
                    match (store.list_with_delimiter(Some(&(*folder).into())).await, bucket) {
                        (Err(Error::InvalidPath { .. }), Some((bucket, root)))
                            if folder.is_empty() =>
                        {
                            return strays::own_folders(&**bucket, root).await.map(Response::Keys);
                        }
                        (outcome, _) => outcome?.common_prefixes,
                    };
                Ok(Response::Keys(folders.iter().map(|it| format!("{it}/")).collect()))
            }
            Request::Delete { keys } => {
                let paths = stream::iter(keys.clone()).map(|it| Ok(Path::parse(it)?));
                let (mut outcomes, mut not_found) = (store.delete_stream(paths.boxed()), None);
                while let Some(outcome) = outcomes.next().await {
                    match outcome {
                        Err(error @ Error::NotFound { .. }) => not_found = Some(error),
                        outcome => drop(outcome?),
                    }
                }
                // That may be about one key, or about the bucket or the whole request.
                if let Some((error, key)) = not_found.zip(keys.first()) {
                    let folder = key.rsplit_once('/').map(|(folder, _)| Path::from(folder));
                    let left = store.list(folder.as_ref()).map_ok(|it| String::from(it.location));
                    if left.try_any(|it| std::future::ready(keys.contains(&it))).await? {
                        return Err(error);
                    }
                }
                Ok(Response::Done)
            }
        }
    }
}

/// Gives the library a deadline. It panics at some answers, such as an error for a key that a bulk delete did not have.
async fn within<T>(seconds: u64, work: impl Future<Output = T>) -> Result<T, StoreError> {
    let mut work = pin!(work);
    let guarded =
        std::future::poll_fn(|context| match contain_panic(|| work.as_mut().poll(context)) {
            Ok(poll) => poll.map(Ok),
            Err(_) => Poll::Ready(Err("its answer made no sense".into())),
        });
    let outcome = tokio::time::timeout(Duration::from_secs(seconds), guarded).await;
    outcome
        .unwrap_or_else(|_| Err(format!("it gave no answer in {seconds} s")))
        .map_err(StoreError::Failed)
}

fn keys(response: Response) -> Vec<String> {
    let Response::Keys(keys) = response else { unreachable!("it was a listing") };
    keys
}

fn in_folder(root: &std::path::Path, request: Request) -> std::io::Result<Response> {
    match request {
        Request::List { folder, after, most } => {
            folder::list(root, folder, &after, most).map(Response::Keys)
        }
        Request::Folders { folder } => {
            let entries = folder::entries(root, &folder)?.into_iter();
            Ok(Response::Keys(entries.filter(|it| it.ends_with('/')).collect()))
        }
        Request::Delete { keys } => folder::delete(root, &keys).map(|()| Response::Done),
        Request::Put { .. } | Request::Get { .. } => unreachable!("the library carries those"),
    }
}

fn open(location: StoreLocation) -> object_store::Result<Opened> {
    let (cloud, url) = match location {
        StoreLocation::Cloud(cloud, url) => (cloud, url),
        StoreLocation::Folder(path) => {
            let folder = LocalFileSystem::new_with_prefix(path)?;
            return Ok(Opened { store: Arc::new(folder.with_fsync(true)), bucket: None });
        }
    };
    let prefix = Path::from_url_path(url.path())?;
    // The three builders share these methods, but no trait. Plain HTTP is used only for an endpoint
    // that the environment names, and the library's timeout would ignore a request's size.
    macro_rules! build {
        ($builder:expr, $key:ident, $allows_http:literal) => {{
            let bucket = Arc::new(
                $builder
                    .with_url(url)
                    .with_config(
                        $key::Client(ClientConfigKey::AllowHttp),
                        std::env::var($allows_http).unwrap_or("true".into()),
                    )
                    .with_config($key::Client(ClientConfigKey::Timeout), "1h")
                    .with_retry(RetryConfig { max_retries: 3, ..RetryConfig::default() })
                    .build()?,
            );
            let root = prefix.parts().map(|it| format!("{}/", it.as_ref())).collect();
            let store = Arc::new(PrefixStore::new(Arc::clone(&bucket), prefix));
            Opened { store, bucket: Some((bucket, root)) }
        }};
    }
    Ok(match cloud {
        // Each upload is read back, so signing its body would only cost CPU: 0.7 s for each GB.
        Cloud::Amazon => {
            let builder = AmazonS3Builder::from_env().with_unsigned_payload(true);
            refuse_unused_credentials(&builder)?;
            build!(with_checksum(builder), AmazonS3ConfigKey, "AWS_ALLOW_HTTP")
        }
        Cloud::Google => {
            build!(GoogleCloudStorageBuilder::from_env(), GoogleConfigKey, "GOOGLE_ALLOW_HTTP")
        }
        Cloud::Azure => {
            build!(MicrosoftAzureBuilder::from_env(), AzureConfigKey, "AZURE_ALLOW_HTTP")
        }
    })
}

/// A bucket with Object Lock takes no put without one. Amazon knows this cheap one, but a compatible store may not.
fn with_checksum(builder: AmazonS3Builder) -> AmazonS3Builder {
    use AmazonS3ConfigKey as Key;
    let is_set = |key| builder.get_config_value(key).is_some();
    if [Key::Checksum, Key::Endpoint, Key::S3Endpoint].iter().any(is_set) {
        return builder;
    }
    builder.with_checksum_algorithm(Checksum::CRC64NVME)
}

/// The library would pass over these, and silently take the machine's identity.
fn refuse_unused_credentials(builder: &AmazonS3Builder) -> object_store::Result<()> {
    use AmazonS3ConfigKey as Key;
    let has = |key| builder.get_config_value(&key).is_some();
    let usable = [
        Key::ContainerAuthorizationTokenFile,
        Key::ContainerCredentialsRelativeUri,
        Key::WebIdentityTokenFile,
        Key::AccessKeyId,
    ];
    if has(Key::ContainerCredentialsFullUri) && !usable.into_iter().any(has) {
        let why = "AWS_CONTAINER_CREDENTIALS_FULL_URI needs AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE";
        return Err(Error::Generic { store: "S3", source: why.into() });
    }
    Ok(())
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

    #[test]
    fn a_credentials_url_without_its_token_file_is_refused() {
        let builder = AmazonS3Builder::new()
            .with_config(AmazonS3ConfigKey::ContainerCredentialsFullUri, "http://127.0.0.1:1/");
        assert!(refuse_unused_credentials(&builder).is_err());
        assert!(refuse_unused_credentials(&builder.with_access_key_id("key")).is_ok());
    }

    #[test]
    fn a_put_to_amazon_has_the_checksum_that_object_lock_demands() {
        let chosen = |it| with_checksum(it).get_config_value(&AmazonS3ConfigKey::Checksum);
        let amazon = AmazonS3Builder::new;
        assert_eq!(chosen(amazon()).unwrap(), "crc64nvme");
        assert_eq!(chosen(amazon().with_checksum_algorithm(Checksum::SHA256)).unwrap(), "sha256");
        assert_eq!(chosen(amazon().with_endpoint("http://127.0.0.1:1")), None);
    }

    /// A bucket on loopback. It gives `answer` to a bulk delete, and lists these keys in this order.
    async fn mock(answer: (u16, &'static str), keys: &[&str]) -> Bucket {
        let rows = String::from_iter(keys.iter().map(|key| {
            format!(
                "<Contents><Key>{key}</Key><Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            )
        }));
        let listing = format!("<ListBucketResult>{rows}</ListBucketResult>");
        let status = axum::http::StatusCode::from_u16(answer.0).unwrap();
        serve(axum::routing::get(listing).post((status, answer.1))).await
    }

    async fn serve(routes: axum::routing::MethodRouter) -> Bucket {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name("bucket")
            .with_access_key_id("key")
            .with_secret_access_key("secret");
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(routes)).into_future());
        let bucket =
            Bucket::new(StoreLocation::Cloud(Cloud::Amazon, "s3://bucket".parse().unwrap()));
        let store = Arc::new(store.build().unwrap());
        let opened = Opened { store: store.clone(), bucket: Some((store, String::new())) };
        assert!(bucket.store.set(opened).is_ok());
        bucket
    }

    #[tokio::test]
    async fn a_folder_whose_name_the_library_cannot_hold_hides_no_other() {
        let own = ["0123456789abcdef/", "brokers/"];
        let listing = move |uri: axum::http::Uri| async move {
            let start = uri.query().unwrap().split('&').find_map(|it| it.strip_prefix("prefix="));
            let folders =
                ["./", "01//"].iter().chain(&own).filter(|it| it.starts_with(start.unwrap_or("")));
            let rows =
                folders.map(|it| format!("<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>"));
            format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(rows))
        };
        assert_eq!(
            serve(axum::routing::get(listing)).await.folders(String::new()).await.unwrap(),
            own
        );
    }

    #[tokio::test]
    async fn an_error_for_a_key_that_was_not_to_be_deleted_fails_only_its_request() {
        let answer = "<DeleteResult><Error><Key>other</Key><Code>InternalError</Code><Message/></Error></DeleteResult>";
        let outcome =
            mock((200, answer), &[]).await.call(Request::Delete { keys: vec!["a/x".into()] }).await;
        assert_eq!(outcome, Err(StoreError::Failed("its answer made no sense".into())));
    }

    #[tokio::test]
    async fn a_deletion_that_is_not_found_counts_only_if_its_keys_are_gone() {
        let delete = Request::Delete { keys: vec!["a/x".into()] };
        assert!(mock((404, ""), &["a/x"]).await.call(delete.clone()).await.is_err());
        assert_eq!(mock((404, ""), &["a/y"]).await.call(delete).await, Ok(Response::Done));
    }

    #[tokio::test]
    async fn a_page_has_the_first_keys_although_the_store_lists_in_no_order() {
        let list = Request::List { folder: "a/".into(), after: String::new(), most: 2 };
        let page = mock((404, ""), &["a/3", "a/2", "a/1"]).await.call(list).await;
        assert_eq!(page.map(keys).unwrap(), ["a/1", "a/2"]);
    }

    #[test]
    fn a_share_that_hangs_keeps_only_so_many_uploads_in_memory() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(1).enable_time().build().unwrap();
        let (scratch, body) = (tempfile::tempdir().unwrap(), Arc::<[u8]>::from([0]));
        let bucket = Bucket::new(StoreLocation::Folder(scratch.path().into()));
        let put = || {
            let parts = vec![bytes::Bytes::from_owner(body.clone())];
            bucket.call(Request::Put { key: "a/x".into(), parts })
        };
        runtime.block_on(async {
            put().await.unwrap();
            let (thaw, hang) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || hang.recv());
            for _ in 0..50 {
                assert!(tokio::time::timeout(Duration::from_millis(1), put()).await.is_err());
            }
            assert!(Arc::strong_count(&body) < 20);
            drop(thaw);
            put().await.unwrap();
        });
    }

    #[tokio::test]
    async fn a_share_that_is_away_has_no_missing_objects_and_no_empty_folders() {
        let scratch = tempfile::tempdir().unwrap();
        let bucket = Bucket::new(StoreLocation::Folder(scratch.path().into()));
        bucket.anchor.get_or_init(|| "brokers/1".into());
        std::fs::create_dir(scratch.path().join("a")).unwrap();
        for _ in ["a mount point with a stray write", "no folder at all"] {
            for request in [
                Request::Get { key: "a/1/x".into(), range: 0..1 },
                Request::List { folder: "a/".into(), after: String::new(), most: 3 },
                Request::Folders { folder: "a/".into() },
            ] {
                assert!(matches!(bucket.call(request).await, Err(StoreError::Failed(_))));
            }
            _ = std::fs::remove_dir_all(&scratch);
        }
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
