//! One large file: written, read cold, and then read warm, in order and at random.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{Trial, timed};
use crate::testbed::Mount;
use crate::workspace::MEBIBYTE;
use crate::{files, parallel};

const PAGE: usize = 4096;
const PEEKING: Duration = Duration::from_secs(5);

pub(super) fn noise(trial: &Trial) -> Result<()> {
    large(trial, 0xff)
}

pub(super) fn compressible(trial: &Trial) -> Result<()> {
    large(trial, 0x0f)
}

/// Only the bits of `mask` vary in the file's bytes.
fn large(trial: &Trial, mask: u8) -> Result<()> {
    let numbers = Vec::from_iter(0..16 * trial.workspace.large_file_mb.min(64));
    let choices = &trial.choices;
    let blocks = parallel::map(&numbers, 8, |number| {
        let noise = choices.noise(number * MEBIBYTE, MEBIBYTE);
        Ok(Vec::from_iter(noise.into_iter().map(|byte| byte & mask)))
    })?;
    let transfer = |verb: &str, mount: &Mount, work: fn(&Mount, &[Vec<u8>]) -> Result<()>| {
        let worked = || mount.daemon.as_ref().map_or(Ok(0.0), |daemon| daemon.cpu_seconds());
        let before = worked()?;
        let ((), seconds) = timed(|| work(mount, &blocks))?;
        trial.column.add(verb, "MB/s", (blocks.len() * MEBIBYTE) as f64 / 1e6 / seconds);
        if let Some(daemon) = &mount.daemon {
            trial.column.add(&format!("processor to {verb}"), "s", worked()? - before);
            trial.column.add(&format!("peak memory to {verb}"), "MB", daemon.peak_resident_mb()?);
        }
        anyhow::Ok(())
    };
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    trial.with_mounts(&volume, 1, |writer| transfer("write", &writer[0], write))?;
    trial.with_mounts(&volume, 1, |reader| {
        transfer("read", &reader[0], read)?;
        transfer("read again", &reader[0], read)?;
        trial.column.add("random reads of 4 KiB", "/s", peek(trial, &reader[0], &blocks)?);
        Ok(())
    })
}

fn write(mount: &Mount, blocks: &[Vec<u8>]) -> Result<()> {
    let mut file = File::create(mount.root.join("large"))?;
    blocks.iter().try_for_each(|block| file.write_all(block))?;
    file.sync_all()?;
    Ok(files::close(file)?)
}

fn read(mount: &Mount, blocks: &[Vec<u8>]) -> Result<()> {
    let (mut file, mut found) = (File::open(mount.root.join("large"))?, vec![0; MEBIBYTE]);
    for (number, block) in blocks.iter().enumerate() {
        file.read_exact(&mut found)?;
        ensure!(found == *block, "wrong bytes in mebibyte {number}");
    }
    ensure!(file.read(&mut found)? == 0, "the file is too long");
    Ok(())
}

/// Reads a second, from one thread, spread evenly so that memory holds few of them.
fn peek(trial: &Trial, mount: &Mount, blocks: &[Vec<u8>]) -> Result<f64> {
    let (file, mut choices) = (File::open(mount.root.join("large"))?, trial.choices.clone());
    let (start, mut found, mut reads) = (Instant::now(), [0; PAGE], 0.0);
    while start.elapsed() < PEEKING.mul_f64(blocks.len() as f64 / 1024.0) {
        let (number, at) = (choices.below(blocks.len()), choices.below(MEBIBYTE / PAGE) * PAGE);
        file.read_exact_at(&mut found, (number * MEBIBYTE + at) as u64)?;
        ensure!(found == blocks[number][at..at + PAGE], "wrong bytes in mebibyte {number}");
        reads += 1.0;
    }
    Ok(reads / start.elapsed().as_secs_f64())
}
