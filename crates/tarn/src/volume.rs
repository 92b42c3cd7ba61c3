//! From a volume's URL and the environment to the store, and to what a mount needs.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use hyper::http::uri::Authority;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tarn_api::Kind;
use tarn_chunks::CacheConfig;
use tarn_cloud::{CloudBackend, PrefixUrl, Service, StoreConfig, VolumeUrl};
use tarn_format::{Encryption, ForkId, Head, PinKey};
use tarn_fs::{MountError, Setup};
use tarn_fuse::MountEntry;
use tarn_host::{HostRef, Network};
use tarn_store::{Backend, Object, Store, StoreError};
use tarn_system::{SystemHost, TlsNetwork};
use tarn_volume::{Hold, current_head};

use crate::access::Access;
use crate::earlier::Earlier;
use crate::failure::Failure;
use crate::keys;
use crate::ports::Ports;

const MEMORY_CACHE_BYTES: u64 = 96 << 20;

/// How the volume's other mounts reach this one.
#[derive(clap::Args)]
pub(crate) struct NetworkArgs {
    /// Listen for other mounts at this IP:PORT, or at a free one of IP:FIRST-LAST [default: a free port on every interface]
    #[arg(long, value_name = "ADDR")]
    pub(crate) listen: Option<Ports>,
    /// Tell them to connect to this HOST or HOST:PORT [default: the address that faces the store]
    #[arg(long, value_name = "ADDR", value_parser = parse_advertised)]
    pub(crate) advertise: Option<String>,
}

impl NetworkArgs {
    pub(crate) fn at(address: SocketAddr) -> Self {
        Self { listen: Some(address.into()), advertise: None }
    }

    /// Fails if the other mounts could be sent to another port than the one that is taken.
    pub(crate) fn check(&self) -> Result<(), Failure> {
        let port = self.advertise.as_ref().and_then(|it| it.parse::<Authority>().ok()?.port_u16());
        if self.listen.is_some_and(Ports::is_range) && port.is_some_and(|port| port != 0) {
            return Err(Failure::new("--advertise names one port, and --listen a range")
                .hint("Give --advertise the host alone."));
        }
        Ok(())
    }
}

/// A mistake here would show only on other machines, and only once this mount is their steward.
fn parse_advertised(text: &str) -> Result<String, &'static str> {
    let has_valid_port = |address: Authority| address.port().is_some() || address.host() == text;
    match text.parse::<IpAddr>().is_ok() || text.parse().is_ok_and(has_valid_port) {
        true => Ok(text.to_owned()),
        false => Err("it is not of the form HOST or HOST:PORT"),
    }
}

/// The way to a volume, which may or may not exist.
pub(crate) struct Volume {
    pub(crate) host: HostRef,
    pub(crate) store: Store,
    /// A point counts as one.
    pub(crate) is_snapshot: bool,
    /// A point's has that point's exact time.
    pub(crate) url: String,
    /// Its head, if that was read on the way to it.
    pub(crate) seen_head: Option<Object>,
    pub(crate) endpoint: String,
}

/// The snapshot or the point that a daemon has mounted. Its name may come to mean another, or nothing.
#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct MountedSnapshot {
    /// Where its objects are.
    #[n(0)] url: String,
    #[n(1)] head: ByteVec,
    #[n(2)] hold: Option<HoldRecord>,
}

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct HoldRecord {
    #[n(0)] digest: u64,
    #[n(1)] fork: ForkId,
    #[n(2)] pin: ByteVec,
    #[n(3)] is_of_point: bool,
}

impl MountedSnapshot {
    /// The head of `store` must be fixed.
    pub(crate) async fn of(store: &Store, hold: Option<&Hold>) -> Result<Self, Failure> {
        let head = current_head(store).await?.encode().to_vec().into();
        let record = |(PinKey { digest, fork }, pin, is_of_point): (_, Vec<u8>, _)| HoldRecord {
            digest,
            fork,
            pin: pin.into(),
            is_of_point,
        };
        Ok(Self { url: store.url()?.to_owned(), head, hold: hold.map(Hold::to_parts).map(record) })
    }

    /// The way to it, for a mount that was made of `url`. Makes no request.
    pub(crate) fn volume(&self, url: &str) -> Result<Volume, Failure> {
        let literal = Volume::at(&url.parse().map_err(Failure::new)?)?;
        let head = Head::decode(&self.head.to_vec().into())?;
        let store = literal.store.relative(&self.url)?.showing(&head)?;
        Ok(Volume { store, is_snapshot: true, ..literal })
    }

    pub(crate) fn hold_on(self, store: &Store) -> Result<Option<Hold>, Failure> {
        let Some(HoldRecord { digest, fork, pin, is_of_point }) = self.hold else {
            return Ok(None);
        };
        Ok(Some(Hold::inherit(store, (PinKey { digest, fork }, pin.into(), is_of_point))?))
    }
}

impl Volume {
    /// Makes no request. Must be called inside the runtime.
    pub(crate) fn at(url: &VolumeUrl) -> Result<Self, Failure> {
        Self::reached_by(url, Access::own())
    }

    /// The same with other settings than the environment's.
    pub(crate) fn reached_by(url: &VolumeUrl, access: &Access) -> Result<Self, Failure> {
        let (config, for_log) = (&access.main, access.log.clone());
        let backend = CloudBackend::new(url, config)?;
        let (host, endpoint) = (SystemHost::current(), backend.endpoint().to_owned());
        let volume_url = url.to_string();
        let connect = move |url: &str| connect_to_relative(&backend, url);
        // Azure encrypts by the account's or the container's own settings, but the volume's log may be in S3.
        let encryption = match url.service() {
            Service::S3 => config.encryption()?,
            Service::Azure => {
                let Encryption { objects, log } = config.encryption()?;
                Encryption { objects: None, log: log.or(objects) }
            }
        };
        let store = Store::among_relatives(host.clone(), &volume_url, Arc::new(connect))?
            .with_keychain(keys::keychain()?)
            .choosing(encryption)
            .reaching_logs(Box::new(move |log| {
                connect_to_log(&log.directory(&volume_url), for_log.as_ref()?)
            }));
        Ok(Self {
            host,
            store,
            is_snapshot: false,
            url: url.to_string(),
            seen_head: None,
            endpoint,
        })
    }

    /// The same, where `url` may also be a snapshot's or a point's, as in `s3://BUCKET/VOLUME@NAME` or `@TIME`.
    ///
    /// A volume's own name may hold an `@` too. If there is such a volume, it is the one meant.
    pub(crate) async fn or_snapshot_at(url: &VolumeUrl) -> Result<Self, Failure> {
        Ok(Self::find(url, None, async |_| Ok(())).await?.0)
    }

    /// The one that `mount` shows, for a command that will change it through that mount.
    pub(crate) async fn of_mount(mount: &MountEntry) -> Result<Self, Failure> {
        let volume = Self::or_snapshot_at(&mount.source.parse().map_err(Failure::new)?).await?;
        if volume.is_snapshot {
            return Err(Failure::new(
                "it is in a mount of a snapshot or a point, which is read-only",
            ));
        }
        Ok(volume)
    }

    /// The one that an earlier daemon has mounted, and that had this [`Self::url`].
    pub(crate) async fn again(url: &str) -> Result<Self, Failure> {
        let volume = Self::or_snapshot_at(&url.parse().map_err(Failure::new)?).await?;
        (volume.url == url)
            .then_some(volume)
            .ok_or_else(|| Failure::new(format!("{url} is no longer there")))
    }

    /// The same, and for a snapshot, the encryption that its volume has now. The snapshot's own head
    /// names what it had then, which `tarn rekey` may have replaced.
    pub(crate) async fn with_later_encryption(
        url: &VolumeUrl,
        guess: Option<ForkId>,
    ) -> Result<(Self, Encryption), Failure> {
        Self::find(url, guess, async |volume| {
            match tarn_volume::read_first(volume, Head::KEY).await {
                Ok(stored) => {
                    let head = stored.and_then(|it| Head::decode(&it.bytes).ok());
                    Ok(head.map(|head| head.encryption).unwrap_or_default())
                }
                // Keys for a template's snapshots need not be able to read its secret.
                Err(StoreError::Refused(_)) => Ok(Encryption::default()),
                Err(error) => Err(error),
            }
        })
        .await
    }

    /// If `url` is a snapshot's, `ask` is put to its volume meanwhile.
    async fn find<T: Default>(
        url: &VolumeUrl,
        guess: Option<ForkId>,
        ask: impl AsyncFnOnce(&Store) -> Result<T, StoreError>,
    ) -> Result<(Self, T), Failure> {
        let (literal, text) = (Self::at(url)?, url.to_string());
        let parts = text.rsplit_once('@');
        let Some((parent, name)) = parts.and_then(|it| it.0.parse().ok().zip(Some(it.1))) else {
            return Ok((literal, T::default()));
        };
        let parent = Self::at(&parent)?;
        let (head, snapshot, answer) = tokio::join!(
            tarn_volume::read_first(&literal.store, Head::KEY),
            Earlier::open_guessing(&parent.store, name, guess),
            ask(&parent.store)
        );
        match head.map(|stored| stored.map(|it| Head::decode(&it.bytes))) {
            Ok(Some(Ok(_))) => Ok((literal, T::default())),
            Ok(Some(Err(error))) if error.may_be_sound() => Err(error.into()),
            // Keys that are confined to the parent may not look there.
            Ok(_) | Err(StoreError::Refused(_)) => {
                let Earlier { store, name, seen_head } = snapshot?;
                let url = format!("{}@{name}", parent.url);
                Ok((Self { store, url, seen_head, is_snapshot: true, ..literal }, answer?))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) async fn head(&self) -> Result<Head, Failure> {
        let stored = tarn_volume::read_first(&self.store, Head::KEY).await?;
        Ok(Head::decode(&stored.ok_or(MountError::NoVolume)?.bytes)?)
    }

    /// A way to the volume's mounts for a command that only dials them, and can do without.
    pub(crate) async fn dialler(&self) -> Option<Arc<dyn Network>> {
        let listen = Some(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
        Some(Arc::new(TlsNetwork::bind(self.url.clone(), listen, None, &self.endpoint).await.ok()?))
    }

    pub(crate) async fn setup(
        self,
        network: &NetworkArgs,
        disk_cache: Option<(PathBuf, u64)>,
    ) -> Result<Setup, Failure> {
        let network = self.listen(network).await?;
        Ok(self.setup_on(network, disk_cache))
    }

    /// Fails if its URL is a snapshot's own. That is a volume like any other, and nothing in its head keeps a change out.
    pub(crate) async fn check_is_no_snapshot(&self) -> Result<(), Failure> {
        if !self.is_snapshot
            && self.url.contains("/snapshot/")
            && let Ok(head) = self.head().await
            && let Some(volume) = tarn_volume::container_of(&self.url, head.fork_id())
        {
            return Err(Failure::of(Kind::Refused, "it is a snapshot, which never changes")
                .hint(format!("Name it as {volume}@NAME, or fork it by this URL.")));
        }
        Ok(())
    }

    pub(crate) async fn listen(&self, network: &NetworkArgs) -> Result<TlsNetwork, Failure> {
        network.check()?;
        self.check_is_no_snapshot().await?;
        let bind = |listen| {
            TlsNetwork::bind(self.url.clone(), listen, network.advertise.clone(), &self.endpoint)
        };
        let bound = match network.listen {
            Some(ports) => ports.take(|address| bind(Some(address))).await,
            None => bind(None).await,
        };
        bound.map_err(|error| {
            Failure::from(error)
                .during("there is no port for other mounts to connect to")
                .hint("--listen needs an address of this machine, and a port that is free or 0.")
        })
    }

    pub(crate) fn setup_on(self, network: TlsNetwork, disk_cache: Option<(PathBuf, u64)>) -> Setup {
        let cache = CacheConfig { memory_bytes: MEMORY_CACHE_BYTES, disk: disk_cache };
        Setup {
            host: self.host,
            store: self.store,
            may_store: true,
            is_errand: true,
            outwaits_stalls: true,
            network: Arc::new(network),
            cache,
        }
    }
}

/// All of the bucket that `url` is in. Makes no request. Must be called inside the runtime.
pub(crate) fn bucket_of(url: &PrefixUrl) -> Result<Store, Failure> {
    let backend = CloudBackend::of_bucket(url.service, &url.bucket, &StoreConfig::from_env())?;
    let root = format!("{}{}", url.service.scheme(), url.bucket);
    let own_url = root.clone();
    let connect = move |url: &str| match url == own_url {
        true => Ok(Arc::new(backend.clone()) as Arc<dyn Backend>),
        false => connect_to_relative(&backend, url),
    };
    Ok(Store::among_relatives(SystemHost::current(), &root, Arc::new(connect))?
        .with_keychain(keys::keychain()?))
}

fn connect_to_relative(backend: &CloudBackend, url: &str) -> Result<Arc<dyn Backend>, String> {
    let url = url.parse::<VolumeUrl>().map_err(|error| error.to_string())?;
    Ok(Arc::new(backend.relative(&url).map_err(|error| error.to_string())?))
}

fn connect_to_log(directory: &str, config: &StoreConfig) -> Result<Arc<dyn Backend>, String> {
    let url = directory.parse::<VolumeUrl>().map_err(|error| error.to_string())?;
    let backend = CloudBackend::new(&url, config);
    Ok(Arc::new(backend.map_err(|error| error.to_string())?))
}
