//! Pages that the engine copies out, and that other sidecars can then ask for by name.
//!
//! ```text
//! stage ─▶ the engine fills ── filled ──▶ jobs seal ── every job done ──▶ cached, until evicted
//! ```

use std::collections::BTreeMap;
use std::iter::zip;
use std::mem;

use baton_pool::{Live, Page, PageId, Pool};
use baton_protocol::BlockHash;
use baton_transfer::{Action, Cache, HostTier, Outbox, Sabotage};
use baton_transport::Memory;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::engine::Id;

pub(crate) struct Source {
    pub(crate) pages_staged: u64,
    stages: BTreeMap<Id, Stage>,
    /// Only under sabotage: the page that each name was ever given.
    remembered: Option<FxHashMap<BlockHash, PageId>>,
}

#[derive(Default)]
struct Stage {
    /// Pages that were here already, or being sealed. Pinning them puts off their eviction.
    found: Live,
    blank: Live,
    /// One for each blank page.
    names: Vec<BlockHash>,
    /// None while the engine is writing.
    jobs_left: Option<usize>,
}

impl Source {
    pub(crate) fn new(sabotage: Sabotage) -> Self {
        let remembered = sabotage.ignores_generations().then(FxHashMap::default);
        Self { pages_staged: 0, stages: BTreeMap::new(), remembered }
    }

    /// Returns the page to fill for each name, if any.
    pub(crate) fn stage(
        &mut self,
        id: Id,
        names: &[BlockHash],
        is_optional: bool,
        cache: &mut Cache<impl Memory>,
    ) -> Vec<Option<PageId>> {
        let mut stage = Stage::default();
        // All of them first, or making room for one would evict another.
        let mut missing = Vec::new();
        let sealing = self.stages.values().filter(|it| it.jobs_left.is_some());
        let sealing = FxHashMap::from_iter(sealing.flat_map(|it| zip(&it.names, it.blank.pages())));
        for (place, name) in names.iter().enumerate() {
            let pins = match sealing.get(name) {
                Some(&&page) => cache.share(&[page]),
                None => cache.pin_blocks(&[*name]),
            };
            missing.extend(pins.pages().is_empty().then_some(place));
            stage.found.append(pins);
        }
        cache.set_spare(stage.found.pages(), false);
        let mut pages = vec![None; names.len()];
        for place in missing {
            let Some(page) = cache.pool.grow(&mut stage.blank) else {
                if !is_optional {
                    tracing::warn!(
                        "the pool is full, so a prompt cannot be handed on: raise `pages`"
                    );
                }
                break;
            };
            pages[place] = Some(page.id);
            stage.names.push(names[place]);
        }
        assert!(self.stages.insert(id, stage).is_none(), "the connector used an id twice");
        pages
    }

    pub(crate) fn filled(&mut self, id: Id, cache: &mut Cache<impl Memory>, outbox: &mut Outbox) {
        let Some(stage) = self.stages.get_mut(&id).filter(|it| it.jobs_left.is_none()) else {
            return;
        };
        let jobs = cache.stage(id.0, stage.blank.pages(), &stage.names);
        stage.jobs_left = Some(jobs.len());
        outbox.actions.extend(jobs.into_iter().map(Action::Job));
        self.publish(cache);
    }

    /// Makes a stage of some of another's blank pages. That keeps a pin on them, as if it had found them.
    pub(crate) fn split(&mut self, id: Id, part: Id, pages: &[PageId], pool: &mut Pool) {
        let Some(stage) = self.stages.get_mut(&id).filter(|it| it.jobs_left.is_none()) else {
            return;
        };
        let (blank, names) = (mem::take(&mut stage.blank), mem::take(&mut stage.names));
        let mut new = Stage::default();
        for (&page, name) in blank.pages().iter().zip(names) {
            let is_taken = pages.contains(&page.id) && pool.pin(&mut stage.found, page);
            let owner = if is_taken { &mut new } else { &mut *stage };
            assert!(pool.pin(&mut owner.blank, page), "it is pinned");
            owner.names.push(name);
        }
        pool.release(blank);
        assert!(self.stages.insert(part, new).is_none(), "the connector used an id twice");
    }

    /// Frees the pages of a stage that the engine will not fill.
    pub(crate) fn unstage(&mut self, id: Id, cache: &mut Cache<impl Memory>) {
        for (_, stage) in self.stages.extract_if(id..=id, |_, it| it.jobs_left.is_none()) {
            cache.pool.release(stage.blank);
            cache.pool.release(stage.found);
        }
    }

    /// How many of the first names are here, or are being staged.
    pub(crate) fn count(
        &self,
        names: &[BlockHash],
        cache: &Cache<impl Memory>,
        host: &HostTier,
    ) -> u32 {
        let staged = FxHashSet::from_iter(self.stages.values().flat_map(|stage| &stage.names));
        let is_here = |name: &&BlockHash| cache.find(**name).is_some() || staged.contains(name);
        let in_pool = names.iter().take_while(is_here).count();
        (in_pool + host.find(&names[in_pool..], cache).pages()) as u32
    }

    /// One of a stage's jobs is done.
    pub(crate) fn sealed(&mut self, id: Id, cache: &mut Cache<impl Memory>) {
        let jobs_left = self.stages.get_mut(&id).and_then(|stage| stage.jobs_left.as_mut());
        *jobs_left.expect("a stage outlives its jobs") -= 1;
        self.publish(cache);
    }

    /// Prefill's answer to the router can overtake the seals, so an ask may have to wait for those.
    pub(crate) fn is_staging(&self, name: &BlockHash) -> bool {
        self.stages.values().any(|stage| stage.names.contains(name))
    }

    /// As many as are here, from the first on. A pin fails if its page's generation has changed, so
    /// the source needs no lease, however late it is asked.
    pub(crate) fn pin(&self, names: &[BlockHash], cache: &mut Cache<impl Memory>) -> Live {
        let Some(remembered) = &self.remembered else { return cache.pin_blocks(names) };
        let (pool, mut pins) = (&mut cache.pool, Live::default());
        let mut ids = names.iter().map_while(|name| remembered.get(name));
        ids.all(|&id| pool.pin(&mut pins, Page { id, generation: pool.generation(id) }));
        pins
    }

    fn publish(&mut self, cache: &mut Cache<impl Memory>) {
        for (_, stage) in self.stages.extract_if(.., |_, stage| stage.jobs_left == Some(0)) {
            let Stage { found, blank, names, .. } = stage;
            self.pages_staged += names.len() as u64;
            cache.publish(blank.pages(), &names);
            if let Some(remembered) = &mut self.remembered {
                remembered.extend(names.into_iter().zip(blank.pages().iter().map(|it| it.id)));
            }
            // The prefix goes last, and so is evicted last.
            cache.pool.release(blank);
            cache.pool.release(found);
        }
    }
}
