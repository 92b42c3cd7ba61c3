//! JuiceFS set up to keep Tarn's promises: durable at close, and fresh at every stat.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use super::{Mount, Target, Testbed};
use crate::process::{Daemon, output, wait_until};
use crate::{parallel, workspace};

/// No reports to its makers, no files of its own, no ports to collide on, and no backups charged to its figures.
const QUIET: [&str; 5] = [
    "--no-usage-report",
    "--hide-internal",
    "--no-syslog",
    "--metrics=127.0.0.1:0",
    "--backup-meta=0",
];

impl Testbed {
    /// Returns the address of the new volume's metadata.
    pub(super) fn create_juicefs(&self, name: &str, source: &Path) -> Result<String> {
        let metadata = self.start_redis()?;
        let [(_, access_key), (_, secret_key), ..] = self.store.environment();
        let bucket = format!("{}/{}", self.store.endpoint, self.store.bucket);
        let mut format = self.command(Target::Juicefs)?;
        format.env("ACCESS_KEY", access_key).env("SECRET_KEY", secret_key);
        // Its "minio" is plain S3 with the bucket in the path.
        format.args(["--no-agent", "format", "--storage=minio", "--bucket", &bucket]);
        output(format.args([&metadata, name])).context("see scripts/install-peers.sh")?;

        let mount = self.mount_juicefs(&metadata, &["--max-uploads=128"])?;
        copy_tree(source, &mount.root)?;
        mount.unmount()?;
        Ok(metadata)
    }

    pub(super) fn mount_juicefs(&self, metadata: &str, flags: &[&str]) -> Result<Mount> {
        let mut unmount = self.command(Target::Juicefs)?;
        unmount.args(["--no-agent", "umount"]);
        self.mount_with(self.fresh_path("mount"), unmount, |root, cache| {
            let unmounted = fs::metadata(root)?.dev();
            let log = cache.with_file_name("log");
            let mut command = self.command(Target::Juicefs)?;
            // In the foreground and as one process, since its own wait for a mount polls slowly.
            command.env("JFS_SUPERVISOR", "test").args(["--no-agent", "mount"]);
            command.args(QUIET).args(flags).arg("--cache-dir").arg(cache);
            command.arg(metadata).arg(root).stdout(Stdio::null()).stderr(File::create(&log)?);
            let daemon = Daemon::spawn(&mut command)?;
            wait_until("JuiceFS has mounted", || {
                ensure!(daemon.is_running(), "JuiceFS exited: {}", fs::read_to_string(&log)?);
                Ok(fs::metadata(root)?.dev() != unmounted)
            })?;
            Ok(daemon)
        })
    }

    fn start_redis(&self) -> Result<String> {
        let address = TcpListener::bind((self.crew.leader_address(), 0))?.local_addr()?;
        let password = format!("{:x}", RandomState::new().hash_one(address));
        let mut command = Command::new("redis-server");
        command.args(["--bind", &address.ip().to_string(), "--port", &address.port().to_string()]);
        command.args(["--requirepass", &password, "--save", ""]).stdout(Stdio::null());
        let daemon = Daemon::spawn(command.current_dir(&self.scratch))?;
        self.metadata_servers.lock().push(daemon);
        wait_until("Redis listens", || Ok(TcpStream::connect(address).is_ok()))?;
        Ok(format!("redis://:{password}@{address}/1"))
    }
}

/// `cp -a` with many files in flight, since each of them waits for the store.
fn copy_tree(source: &Path, destination: &Path) -> Result<()> {
    let tree = workspace::walk(source)?;
    let owner = source.metadata()?;
    let give = |path: &Path| lchown(path, Some(owner.uid()), Some(owner.gid()));
    give(destination)?;
    for directory in tree.directories.iter().map(|it| destination.join(it)) {
        fs::create_dir(&directory).and_then(|()| give(&directory))?;
    }
    parallel::map(&tree.files, 128, |(path, metadata)| {
        let copy = destination.join(path);
        if metadata.is_symlink() {
            return Ok(
                symlink(fs::read_link(source.join(path))?, &copy).and_then(|()| give(&copy))?
            );
        }
        fs::copy(source.join(path), &copy)?;
        give(&copy)?;
        Ok(File::open(copy)?.set_modified(metadata.modified()?)?)
    })?;
    Ok(())
}
