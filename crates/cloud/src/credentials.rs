//! Keys that are not in the environment: profiles, `credential_process`, SSO, assumed roles, web
//! identity, and the roles of containers and instances.
//!
//! They are renewed in the background long before they expire, because a lease renewal cannot
//! afford to wait for a token service.

mod source;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, SystemTime};

pub(crate) use self::source::{KEYS_FROM_PROFILE, are_keys_from_profile};
use self::source::{NO_SOURCE, Sources};
use crate::http_client::{PlainClient, Roots};
use crate::rejection::NoCredentials;
use async_trait::async_trait;
use bytes::Bytes;
use object_store::aws::AwsCredential;
use object_store::client::HttpService;
use object_store::{ClientOptions, CredentialProvider};
use reqsign_command_execute_tokio::TokioCommandExecute;
use reqsign_core::{Context, Error, FileRead, HttpSend, StaticEnv};
use reqsign_crypto_rustcrypto::RustCryptoProvider;
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{sleep, timeout};

const FETCH_DEADLINE: Duration = Duration::from_secs(30);
/// Off a cloud, nothing answers at the instance metadata address.
const CONNECT_DEADLINE: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// For as long as the store takes the old keys.
const RENEWAL_INTERVAL_FAILING: Duration = Duration::from_secs(10);
/// Keys in a file state no expiry, but may be rotated there.
const RENEWAL_INTERVAL_UNDATED: Duration = Duration::from_secs(60);

/// Nothing until the first fetch has ended.
type Latest = Option<Result<Arc<AwsCredential>, NoCredentials>>;

/// The access that the sources of credentials need, given these environment variables.
pub(crate) fn context(
    variables: impl IntoIterator<Item = (String, String)>,
    roots: Roots,
) -> Context {
    let mut env = StaticEnv { envs: variables.into_iter().collect(), home_dir: None };
    env.home_dir = env.envs.get("HOME").map(Into::into).or_else(std::env::home_dir);
    Context::new()
        .with_env(env)
        .with_file_read(Files::default())
        .with_http_send(Http { roots, client: OnceCell::new() })
        .with_command_execute(TokioCommandExecute.with_timeout(FETCH_DEADLINE))
        .with_crypto(RustCryptoProvider)
}

#[derive(Debug)]
pub(crate) struct Credentials {
    context: Context,
    /// Set on first use, which is the first time that we are sure to be inside a runtime.
    latest: OnceLock<watch::Receiver<Latest>>,
    doubted: Arc<Notify>,
}

impl Credentials {
    pub(crate) fn new(context: Context) -> Self {
        Self { context, latest: OnceLock::new(), doubted: Arc::default() }
    }

    /// Brings the next renewal forward, since the store no longer takes these keys.
    pub(crate) fn doubt(&self) {
        self.doubted.notify_one();
    }

    /// The keys that a request would be signed with now, if any have come.
    pub(crate) fn current(&self) -> Option<Arc<AwsCredential>> {
        self.latest.get()?.borrow().clone()?.ok()
    }

    /// Whether there are other keys than the `disowned` ones, once their source has been asked again.
    pub(crate) async fn have_outlived(&self, disowned: Option<Arc<AwsCredential>>) -> bool {
        let Some(mut latest) = self.latest.get().cloned() else { return false };
        latest.mark_unchanged();
        // A first request is signed with the first keys to come.
        let disowned = disowned.or_else(|| self.current());
        if self.current() == disowned {
            self.doubt();
            let _ = latest.changed().await;
        }
        self.current() != disowned
    }

    fn start(&self) -> watch::Receiver<Latest> {
        let (latest, receiver) = watch::channel(None);
        let (context, doubted) = (self.context.clone(), self.doubted.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = keep_fresh(&context, &latest, &doubted) => {}
                () = latest.closed() => {}
            }
        });
        receiver
    }
}

#[async_trait]
impl CredentialProvider for Credentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut latest = self.latest.get_or_init(|| self.start()).clone();
        let found = latest.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
        found
            .unwrap_or_else(|| Err(NoCredentials("the process is stopping".to_owned())))
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })
    }
}

async fn keep_fresh(context: &Context, latest: &watch::Sender<Latest>, doubted: &Notify) {
    let mut sources = Sources::new(context);
    loop {
        let renew_after = match fetch(&mut sources, context).await {
            Ok((keys, renew_after)) => {
                latest.send_replace(Some(Ok(Arc::new(keys))));
                renew_after
            }
            Err(error) if matches!(*latest.borrow(), Some(Ok(_))) => {
                tracing::warn!(%error, "cannot renew credentials; keeping the old ones");
                // Requests that were refused are waiting for the outcome.
                latest.send_modify(|_| {});
                RENEWAL_INTERVAL_FAILING
            }
            Err(error) => {
                latest.send_replace(Some(Err(error)));
                Duration::ZERO
            }
        };
        sleep(RENEWAL_INTERVAL_MIN).await;
        let _ = timeout(renew_after.saturating_sub(RENEWAL_INTERVAL_MIN), doubted.notified()).await;
    }
}

/// Gives keys, and how long to wait before fetching the next ones.
async fn fetch(
    sources: &mut Sources,
    context: &Context,
) -> Result<(AwsCredential, Duration), NoCredentials> {
    let context = context.clone().with_file_read(Files::default());
    let found = match timeout(FETCH_DEADLINE, sources.ask(&context)).await {
        Ok(Ok(Some(found))) => Ok(found),
        Ok(Ok(None)) => Err(NO_SOURCE.into()),
        Ok(Err(error)) => Err([&[error.to_string()], error.context()].concat().join("; ")),
        Err(_) => Err("their source did not answer".into()),
    };
    let found = found.map_err(NoCredentials)?;
    let renew_after = found.expires_in.map_or(RENEWAL_INTERVAL_UNDATED, |expiry| {
        expiry.as_system_time().duration_since(SystemTime::now()).unwrap_or_default() / 2
    });
    let keys = AwsCredential {
        key_id: found.access_key_id,
        secret_key: found.secret_access_key,
        token: found.session_token,
    };
    Ok((keys, renew_after))
}

/// Reads each file once, so that a choice and what follows from it agree. It needs no runtime, so that a profile can be
/// consulted before there is one.
#[derive(Default)]
struct Files(Mutex<HashMap<String, std::io::Result<Vec<u8>>>>);

impl FileRead for Files {
    async fn file_read(&self, path: &str) -> reqsign_core::Result<Vec<u8>> {
        let mut files = self.0.lock().expect("nothing panics under it");
        let read = files.entry(path.to_owned()).or_insert_with(|| std::fs::read(path));
        read.as_ref().cloned().map_err(|error| failure(format!("{path}: {error}")))
    }
}

/// The files hold secrets.
impl std::fmt::Debug for Files {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Files")
    }
}

/// A client that is built only if a source needs one.
#[derive(Debug)]
struct Http {
    roots: Roots,
    client: OnceCell<PlainClient>,
}

impl HttpSend for Http {
    async fn http_send(
        &self,
        request: http::Request<Bytes>,
    ) -> reqsign_core::Result<http::Response<Bytes>> {
        let connect = || async {
            let options = ClientOptions::new().with_allow_http(true);
            PlainClient::new(&options, self.roots.clone(), Some(CONNECT_DEADLINE))
        };
        let client = self.client.get_or_try_init(connect).await.map_err(failure)?;
        let response = client.call(request.map(Into::into)).await.map_err(failure)?;
        let (parts, body) = response.into_parts();
        Ok(http::Response::from_parts(parts, body.bytes().await.map_err(failure)?))
    }
}

fn failure(error: impl ToString) -> Error {
    Error::unexpected(error.to_string())
}
