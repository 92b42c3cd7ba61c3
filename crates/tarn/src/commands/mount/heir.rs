//! Starting a daemon in place of one that has ended, with its mount, its ports and its state.

use std::fs::File;
use std::mem::ManuallyDrop;

use tarn_estate::Estate;
use tarn_fuse::{Bequest, Deposit, Mount, Testator, Vigil};
use tarn_system::{SystemHost, TlsNetwork};
use tarn_volume::guarded_path;
use tokio::net::TcpListener;

use super::{Args, Prepared, scratch_files};
use crate::control::Control;
use crate::failure::Failure;
use crate::pid_file::PidFile;
use crate::succession::{CACHE, CONTROL, METRICS, PORT, PRESENCE, Particulars};

pub(super) async fn prepare(args: &Args, deposit: Deposit) -> Result<Prepared, Failure> {
    let nothing =
        || Failure::new("the last daemon has left nothing that this one can carry on from");
    let mut bequest = deposit.read()?.ok_or_else(nothing)?;
    bequest.stand_behind_sockets();
    let particulars = Particulars::inherit(&bequest.particulars)?;
    let estate = Estate::inherit(bequest.take(Testator::ESTATE)?)?;
    let (device, is_retry) = (bequest.take::<File>(Bequest::DEVICE)?, deposit.has_seen_failure());
    let vigil = Vigil::begin(SystemHost::current(), device.try_clone()?, estate.clone(), is_retry)?;
    let volume = particulars.volume().await?;
    let cache = bequest.take::<File>(CACHE).ok();
    let cache_dir = cache.map(|held| guarded_path::path_of(&ManuallyDrop::new(held)));
    let options = args.mount_options(&volume);
    let (twins, parking) = scratch_files(cache_dir.as_deref(), &options);
    let connection = (device, deposit, vigil);
    let mount = Mount::inherit(particulars.identity(), connection, options, twins)?;
    let sockets = (bequest.take(PORT)?, bequest.take(PRESENCE)?);
    let pid_file = particulars.pid_file().map(PidFile);
    // Heirs may go on failing for minutes, and scripts must be able to stop them.
    if let Some(pid_file) = pid_file.as_ref().filter(|_| is_retry && mount.place().is_connected()) {
        _ = pid_file.write();
    }
    let address = (particulars.address, args.network.advertise.is_some());
    Ok(Prepared {
        control: Control::serve(bequest.take(CONTROL)?, mount.place())?,
        metrics: bequest.take(METRICS).ok().map(TcpListener::from_std).transpose()?,
        pid_file,
        network: TlsNetwork::inherit(volume.url.clone(), address, sockets)?,
        may_store: Some(particulars.may_store),
        snapshot: particulars.snapshot,
        mount,
        volume,
        cache_dir,
        parking,
        estate,
    })
}
