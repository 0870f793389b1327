//! A disk and a machine's memory for simulations, with no clock and no chance but its seed.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

#[cfg(any(test, feature = "sabotage"))]
use super::Mistake;
use super::{Replica, Settings};
use crate::disk::{FileName, Kind, LogFrame, Proof, Refusal, Stored, Write, Written, frame};

/// A clone is an image of the disk, to [roll it back](Self::roll_back) to.
#[derive(Clone)]
pub struct MemoryDisk {
    /// How long each later write takes.
    pub sync_time: Duration,
    /// No write ends before this.
    pub hangs_until: Duration,
    pub capacity_bytes: u64,
    /// A power cut may spoil the whole sector in which a write begins.
    pub sector_bytes: u64,
    /// The file with a sector that cannot be read.
    pub(super) unreadable: Option<FileName>,
    pub(super) files: BTreeMap<FileName, Vec<u8>>,
    pub(super) proof: Option<Proof>,
    /// Each with the time at which it ends.
    in_flight: Vec<(Duration, Write)>,
    /// The entries that were synced and have not been taken, if anyone watches.
    synced: Option<Vec<(u64, u64, Vec<u8>)>>,
    random: SmallRng,
    #[cfg(any(test, feature = "sabotage"))]
    mistake: Option<Mistake>,
    /// The files as they were when last synced, if that is not how they are.
    #[cfg(any(test, feature = "sabotage"))]
    last_flush: Option<BTreeMap<FileName, Vec<u8>>>,
}

/// A write has failed for want of room, and so the process must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            sync_time: Duration::from_micros(500),
            hangs_until: Duration::ZERO,
            capacity_bytes: 1 << 40,
            sector_bytes: 1,
            unreadable: None,
            files: BTreeMap::new(),
            proof: None,
            in_flight: Vec::new(),
            synced: None,
            random: SmallRng::seed_from_u64(seed),
            #[cfg(any(test, feature = "sabotage"))]
            mistake: None,
            #[cfg(any(test, feature = "sabotage"))]
            last_flush: None,
        }
    }

    /// Starts a process on this disk, and kills any earlier one.
    pub fn start(&mut self, settings: Settings, seed: u64) -> Result<Replica, Refusal> {
        self.kill();
        let stored = self.read()?;
        #[cfg(any(test, feature = "sabotage"))]
        if let Some(mistake) = self.mistake {
            return mistake.start(settings, seed, stored, self.proof.is_some());
        }
        Replica::new(settings, seed, stored)
    }

    pub(super) fn read(&self) -> Result<Stored, Refusal> {
        let files = self.files.iter();
        let files =
            files.map(|(&file, it)| (file, (self.unreadable != Some(file)).then_some(&it[..])));
        Stored::read(&files.collect(), self.sector_bytes, self.proof)
    }

    pub fn submit(&mut self, now: Duration, write: Write) {
        self.in_flight.push((now + self.sync_time, write));
    }

    /// When the next write ends.
    pub fn wake_at(&self) -> Option<Duration> {
        self.in_flight.iter().map(|(ends_at, _)| self.hangs_until.max(*ends_at)).min()
    }

    /// Ends the writes that are due, and tells the replica.
    pub fn poll(&mut self, now: Duration, replica: &mut Replica) -> Result<(), Full> {
        while let Some(due) =
            self.in_flight.iter().position(|(ends_at, _)| self.hangs_until.max(*ends_at) <= now)
        {
            let write = &self.in_flight[due].1;
            if matches!(write, Write::Append { bytes, .. } if bytes.len() as u64 > self.free_bytes())
            {
                self.in_flight.retain(|(_, it)| it.kind() != Kind::Log);
                self.kill();
                self.proof = None;
                return Err(Full);
            }
            let (_, write) = self.in_flight.remove(due);
            let kind = write.kind();
            self.finish(write);
            replica.handle_written(now, Written { kind, free_bytes: self.free_bytes() });
        }
        Ok(())
    }

    pub fn used_bytes(&self) -> u64 {
        self.files.values().map(|it| it.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes())
    }

    /// Whether any file has those bytes.
    pub fn holds(&self, bytes: &[u8]) -> bool {
        self.files.values().any(|it| memchr::memmem::find(it, bytes).is_some())
    }

    /// The process has died, at any point of the writes that are in flight.
    pub fn kill(&mut self) {
        for (_, mut write) in mem::take(&mut self.in_flight) {
            match &mut write {
                Write::Append { bytes, proof, .. } => {
                    let (length, room) = (bytes.len(), self.free_bytes() as usize);
                    match self.random.random_range(0..5) {
                        _ if length > room => bytes.truncate(room),
                        0 => continue,
                        1 => bytes.truncate(self.random.random_range(0..length)),
                        // The disk may write a later block and not an earlier one.
                        2 => bytes[self.random.random_range(0..length)] ^= 0xff,
                        3 => {}
                        _ => {
                            self.finish(write);
                            continue;
                        }
                    }
                    *proof = None;
                }
                Write::Remove(files) => files.retain(|_| self.random.random()),
            }
            self.finish(write);
        }
    }

    /// The machine has lost its memory, and with it the proof.
    pub fn cut_power(&mut self) {
        for (_, write) in &self.in_flight {
            if let &Write::Append { file, offset, .. } = write
                && let Some(bytes) = self.files.get_mut(&file).filter(|_| file.kind == Kind::Log)
            {
                bytes[(offset - offset % self.sector_bytes) as usize..offset as usize].fill(0);
            }
        }
        self.kill();
        self.proof = None;
        #[cfg(any(test, feature = "sabotage"))]
        if let Some(files) = self.last_flush.take() {
            self.files = files;
        }
    }

    /// Flips a bit of one file, cuts it short or removes it.
    pub fn damage(&mut self) {
        self.kill();
        let files = self.files.iter_mut().filter(|(_, bytes)| !bytes.is_empty());
        let Some((&file, bytes)) = files.choose(&mut self.random) else { return };
        let place = self.random.random_range(0..bytes.len());
        match self.random.random_range(0..4) {
            0 => _ = self.files.remove(&file),
            1 => bytes.truncate(place),
            _ => bytes[place] ^= 1 << self.random.random_range(0..8),
        }
    }

    pub fn wipe(&mut self) {
        self.kill();
        self.files.clear();
    }

    /// Puts back the files of an earlier clone.
    pub fn roll_back(&mut self, image: &Self) {
        self.kill();
        self.files = image.files.clone();
    }

    /// From now on, keeps the entries that it syncs until they are [taken](Self::take_synced).
    pub fn watch(&mut self) {
        self.synced.get_or_insert_default();
    }

    /// Each entry's index, term and data. One may come twice, or replace another of its index.
    pub fn take_synced(&mut self) -> Vec<(u64, u64, Vec<u8>)> {
        self.synced.as_mut().map(mem::take).unwrap_or_default()
    }

    /// Makes that mistake in every process that it starts from now on.
    #[cfg(any(test, feature = "sabotage"))]
    pub fn plant(&mut self, mistake: Mistake) {
        self.mistake = Some(mistake);
    }

    fn finish(&mut self, write: Write) {
        let is_log = write.kind() == Kind::Log;
        let (file, offset, bytes, proof) = match write {
            Write::Append { file, offset, bytes, proof } => (file, offset, bytes, proof),
            Write::Remove(files) => return self.files.retain(|file, _| !files.contains(file)),
        };
        let is_synced = is_log && self.syncs();
        let contents = self.files.entry(file).or_default();
        contents.resize(offset as usize, 0);
        contents.extend(bytes);
        self.proof = proof.or(self.proof);
        // A frame that lands whole as its process dies is synced by the next start.
        if let Some(synced) = self.synced.as_mut().filter(|_| is_synced)
            && let Ok(Some(frame)) = frame::at(file, contents, offset)
        {
            let frame: LogFrame<'_> = minicbor::decode(frame.payload).expect("it is this format");
            synced.extend(frame.entries().map(|it| (it.index, it.term, it.data.into())));
        }
    }

    /// With no sync, the kernel still writes the files back now and then.
    fn syncs(&mut self) -> bool {
        #[cfg(any(test, feature = "sabotage"))]
        if self.mistake == Some(Mistake::NoSync) {
            if self.last_flush.is_none() || self.random.random_ratio(1, 64) {
                self.last_flush = Some(self.files.clone());
            }
            return false;
        }
        true
    }
}
