//! Work that grows with a page's bytes, and so belongs on another thread.

use baton_pool::Page;
use baton_protocol::BlockHash;
use baton_transport::Memory;

use super::seal::{Checksums, Copier, SLOTS, WriteSlot};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct JobId(pub(super) u64);

/// Some consecutive pages to fill, to seal or to check. They stay pinned until its [`Done`] comes back.
#[derive(Debug)]
pub struct Job {
    pub(super) id: JobId,
    pub(super) page_bytes: usize,
    pub(super) pages: Vec<(Page, BlockHash)>,
    pub(super) task: Task,
}

#[derive(Debug)]
pub(super) enum Task {
    Fill {
        heads: Vec<u64>,
        write: WriteSlot,
    },
    /// Somebody else has filled every slot.
    Seal,
    Check {
        slots: usize,
    },
}

#[derive(Debug)]
pub struct Done {
    pub(super) id: JobId,
    pub(super) checksums: Vec<Checksums>,
    pub(super) broken_seals: u64,
}

impl Job {
    /// How much memory it touches.
    pub fn bytes(&self) -> usize {
        self.pages.len() * self.page_bytes
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.pages.iter().map(|&(page, _)| page)
    }

    pub fn run(self, memory: &mut impl Memory) -> Done {
        let mut copier = Copier::new(self.page_bytes);
        let checksums = Vec::with_capacity(self.pages.len());
        let mut done = Done { id: self.id, checksums, broken_seals: 0 };
        self.pages().for_each(|page| memory.prefetch(page, 0..memory.page_bytes()));
        match self.task {
            Task::Fill { heads, write } => {
                for (&(page, block), heads) in self.pages.iter().zip(heads.chunks(SLOTS)) {
                    let mut checksums = Checksums::default();
                    copier.append(memory, page, &mut checksums, heads, write);
                    copier.seal(memory, page, &checksums, block);
                    done.checksums.push(checksums);
                }
            }
            Task::Seal => {
                for &(page, block) in &self.pages {
                    let (checksums, _) = copier.check(memory, page, block, SLOTS);
                    copier.seal(memory, page, &checksums, block);
                    done.checksums.push(checksums);
                }
            }
            Task::Check { slots } => {
                for (position, &(page, block)) in self.pages.iter().enumerate() {
                    let slots = SLOTS.min(slots - position * SLOTS);
                    let (checksums, is_intact) = copier.check(memory, page, block, slots);
                    done.checksums.push(checksums);
                    done.broken_seals += u64::from(!is_intact);
                }
            }
        }
        done
    }
}
