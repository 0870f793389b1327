//! Work that grows with a page's bytes, and so belongs on another thread.

use baton_model::{PAGE_TOKENS, PageLayout};
use baton_pool::Page;
use baton_protocol::BlockHash;
use baton_transport::Memory;

use super::seal::{Checksums, Copier};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct JobId(pub(super) u64);

/// Some consecutive pages to fill or to check. They stay pinned until its [`Done`] comes back.
#[derive(Debug)]
pub struct Job {
    pub(super) id: JobId,
    pub(super) layout: PageLayout,
    pub(super) pages: Vec<(Page, BlockHash)>,
    pub(super) task: Task,
}

#[derive(Debug)]
pub(super) enum Task {
    Fill { states: Vec<u64> },
    Check { tokens: usize },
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
        self.pages.len() * self.layout.page_bytes()
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.pages.iter().map(|&(page, _)| page)
    }

    pub fn run(self, memory: &mut impl Memory) -> Done {
        let mut copier = Copier::new(self.layout);
        let checksums = Vec::with_capacity(self.pages.len());
        let mut done = Done { id: self.id, checksums, broken_seals: 0 };
        self.pages().for_each(|page| memory.prefetch(page, 0..memory.page_bytes()));
        match self.task {
            Task::Fill { states } => {
                for (&(page, block), states) in self.pages.iter().zip(states.chunks(PAGE_TOKENS)) {
                    let mut checksums = Checksums::default();
                    copier.append(memory, page, &mut checksums, states);
                    copier.seal(memory, page, &checksums, block);
                    done.checksums.push(checksums);
                }
            }
            Task::Check { tokens } => {
                for (position, &(page, block)) in self.pages.iter().enumerate() {
                    let tokens = PAGE_TOKENS.min(tokens - position * PAGE_TOKENS);
                    let (checksums, is_intact) = copier.check(memory, page, block, tokens);
                    done.checksums.push(checksums);
                    done.broken_seals += u64::from(!is_intact);
                }
            }
        }
        done
    }
}
