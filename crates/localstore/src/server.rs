//! Starting a store, and accepting its connections.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, S3ConfigProvider};
use s3s::service::S3ServiceBuilder;
use s3s::validation::NameValidation;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;

use crate::Settings;
use crate::api::Api;
use crate::disk::Disk;
use crate::gate::Gate;
use crate::summary::READER;

/// A storm of mounts connects all at once. The kernel caps this at `somaxconn`.
const BACKLOG: u32 = 65535;

/// The command line of `tarn store`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where objects are kept
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
    /// The address to serve on; port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
    /// How many directories of a key make its prefix, for limits and counters
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub prefix_depth: usize,
    // Takes the disk's syncs out of a request's time. That gain was not measured; at 20 to 80 ms
    // the syncs hide within the latency. It is off because a real store keeps what it has
    // confirmed. Turn it on for throwaway data with little or no latency. See
    // `journal/local-store.md`.
    /// Skip fsync: objects survive the death of the store, but not of its machine
    #[arg(long)]
    pub no_sync: bool,
    /// Latency, limits and faults.
    #[command(flatten)]
    pub settings: Settings,
}

/// The keys that the store accepts. With the same secret, the access key `reader` may only read.
#[derive(Clone)]
pub struct Keys {
    /// `AWS_ACCESS_KEY_ID`.
    pub access: String,
    /// `AWS_SECRET_ACCESS_KEY`.
    pub secret: String,
}

impl Default for Keys {
    fn default() -> Self {
        Self { access: "tarn".to_owned(), secret: "tarn-secret".to_owned() }
    }
}

/// Serves until the process ends, with the keys in the environment. Needs a multi-threaded runtime
/// to keep up with thousands of requests a second.
pub async fn run(args: Args) -> Result<()> {
    let keys = match (std::env::var("AWS_ACCESS_KEY_ID"), std::env::var("AWS_SECRET_ACCESS_KEY")) {
        (Ok(access), Ok(secret)) => Keys { access, secret },
        _ => {
            let keys = Keys::default();
            eprintln!(
                "accepting AWS_ACCESS_KEY_ID={} AWS_SECRET_ACCESS_KEY={}",
                keys.access, keys.secret
            );
            keys
        }
    };
    // Every request in flight has a connection of its own.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });

    let server = Server::bind(&args, keys)?;
    println!("listening on {}", server.endpoint());
    server.serve().await;
    Ok(())
}

/// A store that is listening, for tests that want one inside their own process.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    gate: Arc<Gate>,
}

impl Server {
    /// Opens the directory and the port. Call it inside a runtime.
    pub fn bind(args: &Args, keys: Keys) -> Result<Self> {
        let disk = Disk::open(&args.dir, !args.no_sync)
            .with_context(|| format!("cannot keep objects in {}", args.dir.display()))?;
        let listener =
            listen(args.listen).with_context(|| format!("cannot listen on {}", args.listen))?;
        let mut service = S3ServiceBuilder::new(Api::new(disk));
        let mut auth = SimpleAuth::from_single(keys.access, keys.secret.clone());
        auth.register(READER.to_owned(), keys.secret.into());
        service.set_auth(auth);
        service.set_validation(AnyBucket);
        let settings = watch::Sender::new(args.settings);
        service.set_config(Arc::new(Expiry(settings.subscribe())));
        let gate = Gate {
            service: service.build(),
            prefix_depth: args.prefix_depth,
            initial_settings: args.settings,
            settings,
            ledger: Default::default(),
            luck: Default::default(),
        };
        Ok(Self { address: listener.local_addr()?, listener, gate: Arc::new(gate) })
    }

    /// The value for `AWS_ENDPOINT_URL`.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Accepts connections for ever.
    pub async fn serve(self) {
        loop {
            let stream = match self.listener.accept().await {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    continue;
                }
            };
            let _ = stream.set_nodelay(true);
            let gate = self.gate.clone();
            let service = service_fn(move |request| gate.clone().handle(request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    }
}

/// Has signatures expire as the settings say at the time.
struct Expiry(watch::Receiver<Settings>);

impl S3ConfigProvider for Expiry {
    fn snapshot(&self) -> Arc<S3Config> {
        let mut config = S3Config::default();
        config.presigned_url_max_skew_time_secs = self.0.borrow().signature_seconds;
        Arc::new(config)
    }
}

/// S3 wants three characters or more, in lower case. Nobody trying Tarn out should trip over that.
struct AnyBucket;

impl NameValidation for AnyBucket {
    fn validate_bucket_name(&self, name: &str) -> bool {
        !name.is_empty() && !name.contains('/')
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
