//! One large file: written, read cold, read warm, and rewritten page by page.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{Trial, timed};
use crate::testbed::{Mount, Traffic, Volume, raw_rates};
use crate::workspace::MEBIBYTE;
use crate::{files, parallel};

const PAGE: usize = 4096;
const PEEKING: Duration = Duration::from_secs(5);
const READERS: usize = 16;
/// A longer file repeats these, each time with another number at the start.
const BLOCKS_MAX: usize = 1024;
const PAGES_PER_FSYNC: usize = 100;

pub(super) fn noise(trial: &Trial) -> Result<()> {
    large(trial, 0xff)
}

pub(super) fn compressible(trial: &Trial) -> Result<()> {
    large(trial, 0x0f)
}

/// The roofline of the others.
pub(super) fn store(trial: &Trial) -> Result<()> {
    if let Some([write, read]) = raw_rates(trial.testbed, Contents::mebibytes(trial))? {
        trial.column.add("write", "MB/s", write);
        trial.column.add("read", "MB/s", read);
    }
    Ok(())
}

fn large(trial: &Trial, mask: u8) -> Result<()> {
    let file = Large::written(trial, mask, Contents::mebibytes(trial))?;
    trial.with_mounts(&file.volume, 1, |reader| {
        file.transfer("read", &reader[0], || file.read(&reader[0], 1))?;
        file.transfer("read again", &reader[0], || file.read(&reader[0], 1))?;
        trial.column.add("random reads of 4 KiB", "/s", file.peek(&reader[0])?);
        Ok(())
    })?;
    trial.with_mounts(&file.volume, 1, |reader| {
        file.transfer("read in 16 parts", &reader[0], || file.read(&reader[0], READERS))
    })
}

pub(super) fn database(trial: &Trial) -> Result<()> {
    let mut file = Large::written(trial, 0xff, Contents::mebibytes(trial))?;
    let (mut choices, before) = (trial.choices.clone(), trial.testbed.traffic(&file.volume)?);
    let (mebibytes, fsyncs) = (file.contents.mebibytes, file.contents.mebibytes.div_ceil(5));
    let pages = trial.with_mounts(&file.volume, 1, |writer| {
        let opened = File::options().write(true).open(writer[0].root.join("large"))?;
        let (start, mut pages) = (Instant::now(), BTreeMap::new());
        for _ in 0..fsyncs {
            for _ in 0..PAGES_PER_FSYNC {
                let offset = choices.below(mebibytes * MEBIBYTE / PAGE) * PAGE;
                let page = choices.noise(0, PAGE);
                (0..PAGE / 8).for_each(|_| _ = choices.number());
                opened.write_all_at(&page, offset as u64)?;
                pages.insert(offset, page);
            }
            opened.sync_data()?;
        }
        trial.column.add(
            "100 pages and fsync",
            "ms",
            1e3 * start.elapsed().as_secs_f64() / fsyncs as f64,
        );
        files::close(opened)?;
        Ok(pages)
    })?;
    if let Some(Traffic { put, bytes_in, .. }) =
        trial.testbed.traffic_since(&file.volume, before)?
    {
        let written = fsyncs * PAGES_PER_FSYNC * PAGE;
        trial.column.add("uploaded over written", "", bytes_in as f64 / written as f64);
        trial.column.add("PUTs for each fsync", "", put as f64 / fsyncs as f64);
    }
    file.contents.pages = pages;
    trial.with_mounts(&file.volume, 1, |reader| {
        file.transfer("read", &reader[0], || file.read(&reader[0], 1))
    })
}

struct Contents {
    mebibytes: usize,
    blocks: Vec<Vec<u8>>,
    /// Those that have been rewritten, by offset.
    pages: BTreeMap<usize, Vec<u8>>,
}

impl Contents {
    fn mebibytes(trial: &Trial) -> usize {
        16 * trial.workspace.large_file_mb
    }

    fn fill(&self, number: usize, block: &mut [u8]) {
        block.copy_from_slice(&self.blocks[number % BLOCKS_MAX]);
        block[..8].copy_from_slice(&(number as u64).to_le_bytes());
        for (offset, page) in self.pages.range(number * MEBIBYTE..(number + 1) * MEBIBYTE) {
            block[offset % MEBIBYTE..][..PAGE].copy_from_slice(page);
        }
    }

    /// Whether the file has `found` at `offset`, which is that of a page. They must lie within one mebibyte.
    fn has(&self, offset: usize, found: &[u8]) -> bool {
        (offset..).step_by(PAGE).zip(found.chunks(PAGE)).all(|(offset, found)| {
            let (number, at) = (offset / MEBIBYTE, offset % MEBIBYTE);
            let first = &self.blocks[number % BLOCKS_MAX][at..][..PAGE];
            match self.pages.get(&offset) {
                Some(page) => found == page,
                None if at > 0 => found == first,
                None => found[..8] == (number as u64).to_le_bytes() && found[8..] == first[8..],
            }
        })
    }
}

struct Large<'a> {
    trial: &'a Trial<'a>,
    volume: Volume,
    contents: Contents,
}

impl<'a> Large<'a> {
    /// Only the bits of `mask` vary in its bytes.
    fn written(trial: &'a Trial<'a>, mask: u8, mebibytes: usize) -> Result<Self> {
        let choices = &trial.choices;
        let blocks = parallel::map(&Vec::from_iter(0..mebibytes.min(BLOCKS_MAX)), 8, |number| {
            let noise = choices.noise(number * MEBIBYTE, MEBIBYTE);
            Ok(Vec::from_iter(noise.into_iter().map(|byte| byte & mask)))
        })?;
        let contents = Contents { mebibytes, blocks, pages: BTreeMap::new() };
        let file =
            Self { trial, volume: trial.testbed.create_empty_volume(trial.target)?, contents };
        trial.with_mounts(&file.volume, 1, |writer| {
            file.transfer("write", &writer[0], || file.write(&writer[0]))
        })?;
        Ok(file)
    }

    fn transfer(&self, verb: &str, mount: &Mount, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let (Trial { testbed, column, .. }, bytes) =
            (self.trial, self.contents.mebibytes * MEBIBYTE);
        let (worked, traffic) = (mount.cpu_seconds()?, testbed.traffic(&self.volume)?);
        let ((), seconds) = timed(work)?;
        column.add(verb, "MB/s", bytes as f64 / 1e6 / seconds);
        if let Some((daemon, worked)) = mount.daemon.as_ref().zip(worked) {
            let per_gibibyte = (daemon.cpu_seconds()? - worked) * f64::from(1 << 30) / bytes as f64;
            column.add(&format!("processor to {verb}"), "s/GiB", per_gibibyte);
            column.add(&format!("peak memory to {verb}"), "MB", daemon.peak_resident_mb()?);
        }
        if let Some(traffic) = testbed.traffic_since(&self.volume, traffic)? {
            column.add(&format!("requests to {verb}"), "", traffic.requests() as f64);
            let moved = (traffic.bytes_in + traffic.bytes_out) as f64 / 1e6;
            column.add(&format!("traffic to {verb}"), "MB", moved);
        }
        Ok(())
    }

    fn write(&self, mount: &Mount) -> Result<()> {
        let (mut file, mut block) = (File::create(mount.root.join("large"))?, vec![0; MEBIBYTE]);
        for number in 0..self.contents.mebibytes {
            self.contents.fill(number, &mut block);
            file.write_all(&block)?;
        }
        file.sync_all()?;
        Ok(files::close(file)?)
    }

    /// Each of the `readers` has a part of its own.
    fn read(&self, mount: &Mount, readers: usize) -> Result<()> {
        let (path, contents) = (mount.root.join("large"), &self.contents);
        let each = contents.mebibytes / readers;
        parallel::all(0..readers, |reader| {
            let (file, mut found) = (File::open(&path)?, vec![0; MEBIBYTE]);
            for offset in (reader * each..(reader + 1) * each).map(|number| number * MEBIBYTE) {
                file.read_exact_at(&mut found, offset as u64)?;
                ensure!(contents.has(offset, &found), "wrong bytes in the mebibyte at {offset}");
            }
            let end = (contents.mebibytes * MEBIBYTE) as u64;
            ensure!(file.read_at(&mut found, end)? == 0, "the file is too long");
            Ok(())
        })
        .map(drop)
    }

    /// Reads a second, from one thread, spread evenly so that memory holds few of them.
    fn peek(&self, mount: &Mount) -> Result<f64> {
        let (file, contents) = (File::open(mount.root.join("large"))?, &self.contents);
        let mut choices = self.trial.choices.clone();
        let (start, mut found, mut reads) = (Instant::now(), [0; PAGE], 0.0);
        while start.elapsed() < PEEKING.mul_f64(contents.blocks.len() as f64 / BLOCKS_MAX as f64) {
            let offset = choices.below(contents.mebibytes * MEBIBYTE / PAGE) * PAGE;
            file.read_exact_at(&mut found, offset as u64)?;
            ensure!(contents.has(offset, &found), "wrong bytes in the page at {offset}");
            reads += 1.0;
        }
        Ok(reads / start.elapsed().as_secs_f64())
    }
}
