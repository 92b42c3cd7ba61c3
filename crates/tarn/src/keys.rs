//! The user's keys for client-side encryption: where they come from, and how they reach a daemon.

mod text;

use std::env;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};

use tarn_api::Error;
use tarn_cloud::{KEY_VARIABLE, StoreConfig};
use tarn_format::{Keychain, SecretKey};

use crate::failure::Failure;

const FILE_VARIABLE: &str = "TARN_KEY_FILE";
const COMMAND_VARIABLE: &str = "TARN_KEY_COMMAND";
const MAKE_ONE: &str =
    "A key is 32 random bytes: raw, in hex or in base64. `openssl rand -hex 32` makes one.";
/// A device that is named by mistake may have no end.
const READ_BYTES_MAX: u64 = 4096;

static SOURCES: OnceLock<Vec<Source>> = OnceLock::new();
static KEYCHAIN: OnceLock<Result<Arc<Keychain>, Error>> = OnceLock::new();

// A key keeps files and their names from whoever can read the bucket or the cache's disk. It is off because a volume
// is lost with its key. Turn it on if the store's owner must not read the files. See `journal/client-side-encryption.md`.
#[derive(clap::Args)]
#[command(next_help_heading = "Client-side encryption")]
pub(crate) struct KeyArgs {
    /// Read the volume's key from this file; repeat it for volumes with different keys [env: TARN_KEY_FILE]
    #[arg(long, value_name = "FILE")]
    key_file: Vec<PathBuf>,
    /// Take the key from what this shell command prints [env: TARN_KEY_COMMAND]
    #[arg(long, value_name = "COMMAND")]
    key_command: Vec<OsString>,
}

enum Source {
    File(PathBuf),
    Command(OsString),
    /// The keys themselves, between commas.
    Variable(OsString),
}

impl KeyArgs {
    /// Makes these the process's, or else those of its environment. None is read until it is needed.
    pub(crate) fn install(self) {
        let files = self.key_file.into_iter().map(Source::File);
        let sources =
            Vec::from_iter(files.chain(self.key_command.into_iter().map(Source::Command)));
        SOURCES.get_or_init(|| if sources.is_empty() { sources_in_environment() } else { sources });
    }
}

fn sources_in_environment() -> Vec<Source> {
    let file = env::var_os(FILE_VARIABLE).map(|path| Source::File(path.into()));
    let command = env::var_os(COMMAND_VARIABLE).map(Source::Command);
    [file, command, env::var_os(KEY_VARIABLE).map(Source::Variable)].into_iter().flatten().collect()
}

/// This process's variables from which Tarn takes keys, whether a store's or a volume's.
pub(crate) fn variables() -> impl Iterator<Item = String> {
    let names = env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    names.filter(|name| name.starts_with(KEY_VARIABLE) || StoreConfig::may_give_keys(name))
}

/// Whether any of the variables is set.
pub(crate) fn are_in_environment() -> bool {
    !sources_in_environment().is_empty()
}

/// This process's keys. The first call reads them, so a command runs once.
pub(crate) fn keychain() -> Result<Arc<Keychain>, Failure> {
    let read = || read_all().map(|keys| Arc::new(Keychain::new(keys))).map_err(|it| it.0);
    KEYCHAIN.get_or_init(read).clone().map_err(Failure)
}

/// Has this process go by the keys that another has handed it. Their sources may be pipes, or gone, or ask a person.
pub(crate) fn adopt(keychain: Keychain) {
    assert!(KEYCHAIN.set(Ok(Arc::new(keychain))).is_ok(), "other keys have been used");
}

/// The user's keys as [`KEY_VARIABLE`] holds them, if there are any.
pub(crate) fn as_text() -> Result<Option<String>, Failure> {
    let keys = Vec::from_iter(keychain()?.given().iter().map(|key| hex::encode(key.0)));
    Ok((!keys.is_empty()).then(|| keys.join(",")))
}

/// Adopts the keys that [`as_text`] gave in another process.
pub(crate) fn adopt_text(text: String) -> Result<(), Failure> {
    let keys = if text.is_empty() { Vec::new() } else { Source::Variable(text.into()).read()? };
    adopt(Keychain::new(keys));
    Ok(())
}

fn read_all() -> Result<Vec<SecretKey>, Failure> {
    let keys = SOURCES.get().into_iter().flatten().map(Source::read);
    Ok(keys.collect::<Result<Vec<_>, _>>()?.concat())
}

impl Source {
    /// No failure quotes what may be a key.
    fn read(&self) -> Result<Vec<SecretKey>, Failure> {
        let parse = |subject: &str, bytes: &[u8]| {
            text::parse(bytes)
                .map_err(|why| Failure::new(format!("{subject} {why}")).hint(MAKE_ONE))
        };
        match self {
            Self::File(path) if path.as_os_str().is_empty() => {
                Err(Failure::new(format!("{FILE_VARIABLE} is empty"))
                    .hint("Set it to the path of the key's file, or unset it."))
            }
            Self::File(path) => match File::open(path).and_then(read_some) {
                Ok(bytes) => Ok(vec![parse(&format!("the key file {}", path.display()), &bytes)?]),
                Err(_) if text::parse(path.as_os_str().as_encoded_bytes()).is_ok() => {
                    Err(Failure::new("a key was given where the path of its file belongs")
                        .hint(format!("Put it in a file, or in {KEY_VARIABLE}.")))
                }
                Err(error) => Err(Failure::at(path, error).during("cannot read the key file")),
            },
            Self::Command(command) => {
                let mut shell = Command::new("/bin/sh");
                let mut child = shell.arg("-c").arg(command).stdout(Stdio::piped()).spawn()?;
                let output = read_some(child.stdout.take().expect("it was piped"))?;
                match child.wait()? {
                    status if status.success() || output.len() as u64 == READ_BYTES_MAX => {
                        Ok(vec![parse("the key command's output", &output)?])
                    }
                    status => Err(Failure::new(format!("the key command failed ({status})"))),
                }
            }
            Self::Variable(keys) => {
                let keys = keys.as_encoded_bytes().split(|byte| *byte == b',');
                keys.map(|key| parse(KEY_VARIABLE, key)).collect()
            }
        }
    }
}

fn read_some(source: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.take(READ_BYTES_MAX).read_to_end(&mut bytes).map(|_| bytes)
}
