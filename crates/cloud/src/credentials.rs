//! Keys that are not in the environment: profiles, `credential_process`, SSO, assumed roles, web
//! identity, and the roles of containers and instances. Also the tokens of Azure's identities.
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
use crate::rejection::{NoCredentials, NoToken};
use crate::replacement::Provider;
use async_trait::async_trait;
use bytes::Bytes;
use object_store::aws::AwsCredential;
use object_store::azure::AzureCredential;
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
/// Keys in a file state no expiry, but may be rotated there. Nor does the library say when a token of Azure's ends, but it
/// asks for another only in the last five minutes.
const RENEWAL_INTERVAL_UNDATED: Duration = Duration::from_secs(60);

/// Nothing until the first fetch has ended.
type Latest = Option<Result<Keys, Lack>>;

/// What signs a request.
#[derive(Clone, PartialEq)]
pub(crate) enum Keys {
    Aws(Arc<AwsCredential>),
    Azure(Arc<AzureCredential>),
}

#[derive(Clone, Debug, thiserror::Error)]
enum Lack {
    #[error("{0}")]
    Aws(#[from] NoCredentials),
    #[error("{0}")]
    Azure(#[from] NoToken),
}

#[derive(Clone)]
enum Origin {
    Aws(Context),
    Azure(NewProvider),
}

/// Makes one of the library's sources of Azure's tokens, which has none yet.
type NewProvider = Arc<dyn Fn() -> Result<Provider<AzureCredential>, String> + Send + Sync>;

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

pub(crate) struct Credentials {
    origin: Origin,
    /// Set on first use, which is the first time that we are sure to be inside a runtime.
    latest: OnceLock<watch::Receiver<Latest>>,
    doubted: Arc<Notify>,
}

impl Credentials {
    pub(crate) fn new(context: Context) -> Self {
        Self { origin: Origin::Aws(context), latest: OnceLock::new(), doubted: Arc::default() }
    }

    pub(crate) fn of_azure(new_provider: NewProvider) -> Self {
        Self {
            origin: Origin::Azure(new_provider),
            latest: OnceLock::new(),
            doubted: Arc::default(),
        }
    }

    /// Brings the next renewal forward, since the store no longer takes these keys.
    pub(crate) fn doubt(&self) {
        self.doubted.notify_one();
    }

    /// The keys that a request would be signed with now, if any have come.
    pub(crate) fn current(&self) -> Option<Keys> {
        self.latest.get()?.borrow().clone()?.ok()
    }

    /// Whether there are other keys than the `disowned` ones, once their source has been asked again.
    pub(crate) async fn have_outlived(&self, disowned: Option<Keys>) -> bool {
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
        let (origin, doubted) = (self.origin.clone(), self.doubted.clone());
        tokio::spawn(async move {
            tokio::select! {
                () = keep_fresh(&origin, &latest, &doubted) => {}
                () = latest.closed() => {}
            }
        });
        receiver
    }

    async fn keys(&self) -> object_store::Result<Keys> {
        let mut latest = self.latest.get_or_init(|| self.start()).clone();
        let found = latest.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
        found
            .unwrap_or_else(|| Err(NoCredentials("the process is stopping".to_owned()).into()))
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })
    }
}

/// It holds secrets.
impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Credentials")
    }
}

#[async_trait]
impl CredentialProvider for Credentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let Keys::Aws(keys) = self.keys().await? else { unreachable!("a client of S3 has AWS's") };
        Ok(keys)
    }
}

/// The same for a client of Azure.
#[derive(Debug)]
pub(crate) struct Tokens(pub(crate) Arc<Credentials>);

#[async_trait]
impl CredentialProvider for Tokens {
    type Credential = AzureCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AzureCredential>> {
        let Keys::Azure(token) = self.0.keys().await? else { unreachable!("they are Azure's") };
        Ok(token)
    }
}

async fn keep_fresh(origin: &Origin, latest: &watch::Sender<Latest>, doubted: &Notify) {
    let (mut sources, mut tokens) = (None, None);
    loop {
        let fetched = match origin {
            Origin::Aws(context) => {
                fetch(sources.get_or_insert_with(|| Sources::new(context)), context).await
            }
            Origin::Azure(new_provider) => fetch_token(&mut tokens, new_provider).await,
        };
        let renew_after = match fetched {
            Ok((keys, renew_after)) => {
                latest.send_replace(Some(Ok(keys)));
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
        let doubt = timeout(renew_after.saturating_sub(RENEWAL_INTERVAL_MIN), doubted.notified());
        if doubt.await.is_ok() {
            // The library would give the same token until it had expired by a clock that stops while the machine sleeps.
            tokens = None;
        }
    }
}

/// Gives a token, and how long to wait before asking again. The `provider` keeps the last one.
async fn fetch_token(
    provider: &mut Option<Provider<AzureCredential>>,
    new_provider: &NewProvider,
) -> Result<(Keys, Duration), Lack> {
    let provider = match provider {
        Some(provider) => provider,
        None => provider.insert(new_provider().map_err(|why| NoToken { is_refusal: true, why })?),
    };
    let token = provider.get_credential().await.map_err(|error| NoToken::behind(&error))?;
    Ok((Keys::Azure(token), RENEWAL_INTERVAL_UNDATED))
}

/// Gives keys, and how long to wait before fetching the next ones.
async fn fetch(sources: &mut Sources, context: &Context) -> Result<(Keys, Duration), Lack> {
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
    Ok((Keys::Aws(keys.into()), renew_after))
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
