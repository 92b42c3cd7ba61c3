//! Passing a mount's will from its daemon to its sentinel, which tells the other mounts of the daemon's death.
//!
//! The file holds the volume's URL, a zero byte, and the will. What follows the will is left from a longer one.

use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::FileExt;

use tarn_fs::{Executor, execute_will};
use tarn_system::TlsNetwork;

pub(crate) fn executor(file: File, url: String) -> Executor {
    // Without a will, the mount's locks merely outlast it by a write lease.
    Box::new(move |will| {
        let _ = match will {
            [] => file.set_len(0),
            _ => file.write_all_at(&[url.as_bytes(), &[0], will].concat(), 0),
        };
    })
}

pub(crate) fn execute(mut file: File) {
    tarn_fuse::remove_abandoned_tables();
    let mut bytes = Vec::new();
    let Some(end) = file.read_to_end(&mut bytes).ok().and(bytes.iter().position(|it| *it == 0))
    else {
        return;
    };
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
