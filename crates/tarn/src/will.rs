//! Passing a mount's will from its daemon to its sentinel, which tells the other mounts of the daemon's death.
//!
//! The file holds a byte that is 1 for a cached mount, the volume's URL, a zero byte, and the will. What follows the will is left from a longer one.

use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::FileExt;

use tarn_fs::{Executor, execute_will};
use tarn_system::TlsNetwork;

pub(crate) fn executor(file: File, url: String, is_cached: bool) -> Executor {
    // Without a will, the mount's locks merely outlast it by a write lease.
    Box::new(move |will| {
        let _ = match will {
            [] => file.set_len(0),
            _ => file.write_all_at(&[&[is_cached.into()], url.as_bytes(), &[0], will].concat(), 0),
        };
    })
}

pub(crate) fn execute(mut file: File) {
    tarn_fuse::remove_abandoned_tables();
    let mut bytes = Vec::new();
    let read = file.read_to_end(&mut bytes).ok();
    let Some((is_cached, bytes)) = read.and(bytes.split_first()) else { return };
    let Some(end) = bytes.iter().position(|it| *it == 0) else { return };
    if *is_cached == 1 {
        // The others go on without waiting for the read lease, and the kernel answers until its attributes have expired.
        std::thread::sleep(tarn_fuse::EXPIRY_TIME);
    }
    let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_all().build() else {
        return;
    };
    let url = String::from_utf8_lossy(&bytes[..end]).into_owned();
    let listen = Some(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    runtime.block_on(async {
        if let Ok(network) = TlsNetwork::bind(url, listen, None, "").await {
            execute_will(&network, &bytes[end + 1..]).await;
        }
    });
    runtime.shutdown_background();
}
