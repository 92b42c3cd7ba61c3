//! What a command says when it fails: what failed, why, and what to try.

use std::path::Path;
use std::{fmt, io};

use tarn_api::{Error, Kind};
use tarn_cloud::ConfigError;
use tarn_format::{HeadError, KeyError, Stage, StandIn};
use tarn_fs::MountError;
use tarn_store::{Store, StoreError};
use tarn_volume::{UNMADE_FORK, VolumeError};

const CHECK_URL: &str = "Check the URL, or make a volume there with `tarn create`.";
const CHECK_CONDITIONS: &str =
    "Tarn needs atomic If-None-Match and If-Match. Check that the endpoint supports both.";
const CHECK_KEYS: &str = "Check the bucket's name, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION, or for az:// the AZURE_ variables.";
const CHECK_ENDPOINT: &str =
    "Check AWS_ENDPOINT_URL, or for az:// the account, and that this machine can reach it.";
const CHECK_LOG: &str = "Check TARN_LOG_ENDPOINT_URL and the other TARN_LOG_* variables.";
const REPLACE_LOG: &str =
    "If the log is gone for good, or this volume is a copy, `tarn move-log` gives it another.";
const CHECK_ANCESTOR: &str = "A fork finds its ancestors by the URLs that they had when it was made, and its keys must \
     be able to read their objects. To move a fork, use `tarn copy`.";

/// An [`Error`] that the errors of the other crates can be turned into.
#[derive(Debug)]
pub(crate) struct Failure(pub(crate) Error);

impl Failure {
    pub(crate) fn new(message: impl fmt::Display) -> Self {
        Self::of(Kind::Other, message)
    }

    /// A failure with an exit status of its own.
    pub(crate) fn of(kind: Kind, message: impl fmt::Display) -> Self {
        Self(Error::new(kind, message))
    }

    pub(crate) fn at(path: &Path, error: io::Error) -> Self {
        Self::from(error).during(path.display())
    }

    /// For a mount's failure, which comes with no reason: if its `store` has refused a request, that is the better one.
    pub(crate) fn or_refusal_of(self, store: &Store) -> Self {
        store.last_refusal().map_or(self, Self::from)
    }

    /// The form in which another process is told of it.
    pub(crate) fn relay(&self) -> String {
        serde_json::json!(self.0).to_string()
    }

    /// A failure that another process has [relayed](Self::relay), or has already put into words.
    pub(crate) fn relayed(told: &str) -> Self {
        let words = |_| Self::new(told.strip_prefix("Error: ").unwrap_or(told));
        serde_json::from_str(told).map_or_else(words, Self)
    }

    pub(crate) fn during(self, context: impl fmt::Display) -> Self {
        Self(Error { message: format!("{context}: {}", self.0.message), ..self.0 })
    }

    pub(crate) fn hint(mut self, hint: impl Into<String>) -> Self {
        self.0.hints.push(hint.into());
        self
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        // A local file that is missing, or is in the way, must not pass for an answer about the volume.
        let kind = match error.kind() {
            io::ErrorKind::PermissionDenied => Kind::Refused,
            io::ErrorKind::ResourceBusy | io::ErrorKind::AddrInUse => Kind::Busy,
            _ => Kind::Other,
        };
        Self::of(kind, error.to_string().split(" (os error").next().unwrap_or_default())
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        Self::new(error).hint("`tarn --help` lists the variables that choose the store.")
    }
}

fn unmade_fork(why: String) -> Failure {
    Failure::of(Kind::Refused, why).hint("Nothing has been stored. Unmount it, and fork again.")
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        let kind = match error {
            StoreError::Refused(_) | StoreError::Log { is_refusal: true, .. } => Kind::Refused,
            StoreError::Unavailable(_) | StoreError::Log { .. } => Kind::Unreachable,
            StoreError::LogLost(_) | StoreError::NotFound(_) | StoreError::Unsafe(_) => Kind::Other,
        };
        Self::of(kind, &error).hint(match error {
            StoreError::Refused(why) if why.starts_with(UNMADE_FORK) => return unmade_fork(why),
            StoreError::Refused(_) => CHECK_KEYS,
            StoreError::Unavailable(_) => CHECK_ENDPOINT,
            StoreError::Unsafe(_) => CHECK_CONDITIONS,
            StoreError::Log { .. } => CHECK_LOG,
            StoreError::LogLost(_) => return Self::new(error).hint(CHECK_LOG).hint(REPLACE_LOG),
            StoreError::NotFound(_) => "`tarn fsck` shows what else is missing.",
        })
    }
}

impl From<HeadError> for Failure {
    fn from(error: HeadError) -> Self {
        let kind = match error {
            HeadError::StandIn(_) | HeadError::Forking | HeadError::Retired => Kind::Absent,
            _ if error.may_be_sound() => Kind::Refused,
            _ => Kind::Other,
        };
        Self::of(kind, &error).hint(match error {
            HeadError::NewerFormat(_) | HeadError::UnspokenLevel(_) | HeadError::BeyondLevel(_) => "Upgrade Tarn on this machine.",
            HeadError::StandIn(StandIn { stage: Stage::Destroyed, .. }) => CHECK_URL,
            HeadError::StandIn(_) => "Wait for that to finish, or run it again if it failed.",
            HeadError::Forking => {
                "Wait for that to finish. If it failed, `tarn destroy` or `tarn snapshot --delete` clears it. A copy can be run again."
            }
            HeadError::Retired => {
                "Choose another name. If its forks have all gone, run `tarn destroy` on it again. \
                 If that misses a log that is gone for good, first run `tarn move-log --remove --accept-loss`."
            }
            HeadError::Key(KeyError::Missing) => "Give its key with --key-file, --key-command or TARN_KEY_FILE.",
            HeadError::Key(KeyError::Wrong) => "Check the key. A fork or a copy has its source's.",
            HeadError::Key(KeyError::Several) => {
                "Give only that one. To give a volume's files another key, run `tarn export`, and then `tarn create --from`."
            }
            HeadError::Key(KeyError::Unencrypted) => {
                "If it was made with a key, its head has been replaced. If not, give none, and unset TARN_KEY_FILE. \
                 To encrypt its files, run `tarn export`, and then `tarn create --from`."
            }
            HeadError::Key(KeyError::Forged) => "Find out who can write to the bucket, and restore the volume from a copy.",
            HeadError::Damaged(_) => "Check that the URL names a Tarn volume.",
        })
    }
}

impl From<MountError> for Failure {
    fn from(error: MountError) -> Self {
        use MountError::*;
        let kind = match error {
            NoVolume => Kind::Absent,
            StoreRefused(_) | HeadUnwritable(_) | NoPolling => Kind::Refused,
            OtherProtocol(_) | MembersBehind(_) | Full => Kind::Busy,
            StoreUnreachable(_) | StewardUnreachable(_) | SilentWriter(_) => Kind::Unreachable,
            _ => Kind::Other,
        };
        Self::of(kind, &error).hint(match error {
            MountError::Superseded => "Try again.",
            MountError::Overslept => "Unmount it first.",
            MountError::Head(error) => return error.into(),
            MountError::Log(error) | MountError::Store(error) => return error.into(),
            MountError::Ancestor(_) => CHECK_ANCESTOR,
            MountError::NoVolume => CHECK_URL,
            MountError::StoreRefused(why) if why.starts_with(UNMADE_FORK) => return unmade_fork(why),
            MountError::StoreRefused(_) => CHECK_KEYS,
            MountError::HeadUnwritable(_) => "With keys that may only read, add --read-only.",
            MountError::OtherProtocol(_) => {
                "Unmount the other mounts first, or use their release. `tarn status` lists them."
            }
            MountError::StoreUnreachable(_) => CHECK_ENDPOINT,
            MountError::StewardUnreachable(_) => {
                "Mounts must reach each other. Check the firewall, and their --listen and --advertise."
            }
            MountError::SilentWriter(_) => {
                "If it has gone, leave the volume alone for 30 s, and run `tarn gc` with keys that may write."
            }
            MountError::NoPolling => {
                "Run `tarn read-only-keys URL on` with keys that may write. Or mount a snapshot, or URL@now."
            }
            MountError::MembersBehind(_) => "Upgrade them, or unmount them. `tarn level` lists them.",
            MountError::Estate(_) => "Upgrade by one release at a time.",
            MountError::Full => "`tarn status` lists them. Unmount one first.",
            MountError::Stuck(_) => "`tarn status` lists its mounts, and `tarn fsck` shows whether it is damaged.",
        })
    }
}

impl From<VolumeError> for Failure {
    fn from(error: VolumeError) -> Self {
        use VolumeError::*;
        let kind = match error {
            Missing | NoSnapshot(_) | SnapshotDeleted | NoPoint | PointDropped | PinLost
            | NoPath(_) | NotTheMounts => Kind::Absent,
            Exists | CopyOfAnother(_) | CopyChanged | Taken(_) | Remains(_) | NameInUse(_)
            | NotEmpty(_) | PathExists(_) => Kind::Exists,
            OverQuota { .. } | Unpinned(_) | Uncheckpointed => Kind::Refused,
            Mounted(_) | HasSnapshots(_) | HasDependants(_) | HasOrphans(_) | Busy | Overtaken
            | Destroyed | SourceChanged(_) => Kind::Busy,
            _ => Kind::Other,
        };
        Self::of(kind, &error).hint(match error {
            VolumeError::Store(error) => return error.into(),
            VolumeError::Head(error) => return error.into(),
            VolumeError::Taken(error) => return Self(Error { kind, ..Self::from(error).0 }),
            VolumeError::Local(path, error) => return Self::at(&path, error),
            VolumeError::Scratch(_) => "Set TMPDIR to a directory with room for 300 bytes for each file.",
            VolumeError::Mount(error) => return error.into(),
            VolumeError::NoPoint | VolumeError::PointDropped => "`tarn history URL` lists its points.",
            VolumeError::PinLost => "The volume has not been rolled back. Try again.",
            VolumeError::Unpurged(_) => {
                "Finish any `tarn detach`, remove any file that `tarn fsck --data` calls damaged, and purge again."
            }
            VolumeError::FutureTime => "Check its time zone: Z is UTC, and a time with no offset is this machine's.",
            VolumeError::NoPath(_) => "`tarn diff URL TIME` lists what has changed since that time.",
            VolumeError::Unrelated => "A copy and a detached fork stand alone. Mount both, and use `diff -r` or `rsync`.",
            VolumeError::SameVolume => "Name the fork first, and then a mount of its relative. `tarn restore` brings back what a volume had.",
            VolumeError::DamagedObject(..) => {
                "If its name has two ids under merge/, remove it: the next merge then goes by the fork's start. Otherwise mount the fork, and copy its files."
            }
            VolumeError::PathExists(_) => "Move it aside, or pass --replace.",
            VolumeError::CopyOfAnother(_) | VolumeError::CopyChanged => "Choose another name, or destroy the target first.",
            VolumeError::Interrupted => "Run it again. A copy goes on from where it was, and a restore or a merge has changed nothing.",
            VolumeError::NotTheMounts => "Nothing has changed. Give this command the mount's AWS_ENDPOINT_URL and keys.",
            VolumeError::Unfaithful(_) => "The store, or the way to it, is damaging data. The volume is as it was.",
            VolumeError::HasDependants(_) => {
                "Detach or destroy its own forks first, and unmount its snapshots and points."
            }
            VolumeError::HasOrphans(_) => "Copy or detach what you need of those, and destroy the rest first.",
            VolumeError::Missing => "Check the URL.",
            VolumeError::Exists => "Mount it, or choose another name.",
            VolumeError::Destroyed => "Try again once that has finished.",
            VolumeError::Remains(_) => "Remove them with `tarn destroy`, or choose another name.",
            VolumeError::Mounted(_) => {
                "Unmount it everywhere. If its mounts have died, wait a minute or run `tarn gc`."
            }
            VolumeError::Uncheckpointed => {
                "`tarn gc` saves them. Only if the fast log is gone for good, pass --accept-loss."
            }
            VolumeError::Overtaken => "See what is there now, with `tarn status`.",
            VolumeError::NoSnapshot(_) | VolumeError::SnapshotDeleted => "`tarn snapshot URL --list` shows those that there are.",
            VolumeError::Ancestor(_) => CHECK_ANCESTOR,
            VolumeError::DamagedName(_) => {
                "The snapshot itself is one of the volumes under URL/snapshot/. `tarn snapshot URL NAME --delete` frees the name."
            }
            VolumeError::NameInUse(_) => "Choose another name, or delete that snapshot first.",
            VolumeError::HasSnapshots(_) => {
                "Delete them first, with `tarn snapshot URL NAME --delete`. Their forks will live on."
            }
            VolumeError::Damaged(_) => "`tarn fsck` shows what else is damaged.",
            VolumeError::Stranded(_) => {
                "`tarn gc` tries it again. If it is damaged for good, remove the file that `tarn fsck` names first."
            }
            VolumeError::Unpinned(_) => {
                "It is a copy. Use the original, or make a volume that stands alone with `tarn copy`."
            }
            VolumeError::Busy => "Try again when its mounts are quieter.",
            VolumeError::SourceChanged(_) => "Stop what is writing to the tree, and try again.",
            VolumeError::OverQuota { .. } => "Give it a larger quota, or a smaller tree.",
            VolumeError::NotEmpty(_) => "Choose an empty directory, or one that does not exist.",
            VolumeError::Probe(_) => CHECK_CONDITIONS,
            VolumeError::OldLog(..) => {
                "Set TARN_LOG_* as they were for that log. If it has been deleted, `tarn move-log --accept-loss` forgets it."
            }
            VolumeError::Read(_) | VolumeError::Upkeep(_) | VolumeError::PartlyRestored(..) | VolumeError::PartlyRekeyed(_) => return Self::new(error),
        })
    }
}
