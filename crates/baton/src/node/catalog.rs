//! Keeps a gateway's catalog up with its workers, and finds a tokenizer for each model.
//!
//! A model keeps the first vocabulary that it is given, so no prompt that is under way can reach a
//! worker with another. Its template and parsers change once those of all its renderers have.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_gateway::shell::GatewayShell;
use baton_gateway::{ModelCard, ModelCards};
use baton_model::{ContextLength, FakeTokenizer};
use baton_openai::{Catalog, CatalogEntry, Model, Vllm};
use baton_runtime::client::{Server, Unproven};
use baton_runtime::{Driver, Mutex, Secret};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::vllm::with_credentials;

/// How long one renderer has to describe its model, before the next is asked.
const DESCRIPTION_WAIT_MAX: Duration = Duration::from_secs(5);

/// The pause after a search that found none doubles, from the first of these to the second.
const SEARCH_PAUSE_MIN: Duration = Duration::from_millis(250);
const SEARCH_PAUSE_MAX: Duration = Duration::from_secs(8);

pub(super) struct Cataloguer {
    catalog: Catalog,
    driver: Driver<GatewayShell>,
    runtime: Handle,
    secret: Secret,
    unproven: Unproven,
    /// The gateway's `--vllm`.
    own_renderers: Vec<Server>,
    /// Its `--max-model-len`.
    context: Option<ContextLength>,
    /// Where this gateway begins in a list of renderers that all gateways share.
    offset: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    known: ModelCards,
    tokenizers: BTreeMap<Arc<str>, Tokenizer>,
}

enum Tokenizer {
    Fake,
    /// A task is looking for a renderer.
    Sought,
    /// It is among the gateway's own renderers, so prompts go to no others.
    Own(Arc<Vllm>),
    /// It is among those that the model's workers name, and follows their list.
    Named(Arc<Vllm>),
}

impl Cataloguer {
    /// `first` is a model whose renderer has been met already.
    pub(super) fn start(
        driver: &Driver<GatewayShell>,
        (secret, unproven): (Secret, Unproven),
        own_renderers: &[Server],
        context: Option<ContextLength>,
        first: Option<(&str, Vllm)>,
    ) -> Catalog {
        let catalog = Catalog::default();
        let own_renderers = own_renderers
            .iter()
            .map(|it| with_credentials(it.clone(), &secret, unproven))
            .collect();
        let cataloguer = Arc::new(Self {
            catalog: catalog.clone(),
            driver: driver.clone(),
            runtime: Handle::current(),
            secret,
            unproven,
            own_renderers,
            context,
            offset: rand::random::<u16>().into(),
            state: Mutex::default(),
        });
        if let Some((name, vllm)) = first {
            // These follow a change of the secret.
            vllm.set_servers(cataloguer.own_renderers.clone());
            cataloguer.adopt(name.into(), vllm, Tokenizer::Own);
        }
        driver.with(|shell, _| {
            shell.on_models(move |known| {
                cataloguer.state.lock().known = known;
                cataloguer.publish();
            });
        });
        catalog
    }

    fn publish(self: &Arc<Self>) {
        let State { known: ModelCards { cards, is_complete }, tokenizers } =
            &mut *self.state.lock();
        for ModelCard { name, vocabularies, .. } in &*cards {
            if tokenizers.contains_key(name) {
                continue;
            } else if **name == *baton_model::NAME || vocabularies.contains(baton_model::NAME) {
                tokenizers.insert(name.clone(), Tokenizer::Fake);
            } else if !vocabularies.is_empty() {
                tokenizers.insert(name.clone(), Tokenizer::Sought);
                self.runtime.spawn(self.clone().seek(name.clone()));
            }
        }
        let entry = |card: &ModelCard| CatalogEntry {
            name: card.name.clone(),
            parent: None,
            model: tokenizers.get(&card.name).and_then(|it| self.model(card, it)).map(Arc::new),
            is_default: card.is_default,
            is_listed: card.is_listed() || cards.len() == 1,
        };
        let entries = cards.iter().flat_map(|card| with_adapters(entry(card), card));
        self.catalog.replace(entries.collect(), *is_complete);
    }

    fn model(&self, card: &ModelCard, tokenizer: &Tokenizer) -> Option<Model> {
        match tokenizer {
            Tokenizer::Fake => {
                let contexts = card.contexts_tokens.iter().map(|tokens| {
                    let declared = tokens.and_then(|it| ContextLength::new(it as usize).ok());
                    declared.into_iter().chain(self.context).min().unwrap_or_default()
                });
                let context = contexts.max().or(self.context).unwrap_or_default();
                Some(Model::new(&card.name, Arc::new(FakeTokenizer(context))))
            }
            Tokenizer::Sought => None,
            Tokenizer::Own(vllm) => Some(Model::served_by(&card.name, vllm.clone())),
            Tokenizer::Named(vllm) => {
                vllm.set_servers([self.named_renderers(card), self.own_renderers.clone()].concat());
                Some(Model::served_by(&card.name, vllm.clone()))
            }
        }
    }

    fn named_renderers(&self, card: &ModelCard) -> Vec<Server> {
        let servers = card.renderers.keys().map(|address| {
            with_credentials(Server::at(address.clone()), &self.secret, self.unproven)
        });
        let (first, others) = servers.partition(|it| card.renderers[it.address()]);
        [first, others].map(|servers| rotated(servers, self.offset)).concat()
    }

    /// Asks each renderer in turn, until one has the vocabulary of that model's workers.
    async fn seek(self: Arc<Self>, name: Arc<str>) {
        let mut pause = SEARCH_PAUSE_MIN;
        loop {
            let card = self.state.lock().known.cards.iter().find(|it| it.name == name).cloned();
            let card = card.unwrap_or_default();
            if let Some(vllm) = meet_one_of(self.own_renderers.clone(), &card).await {
                return self.adopt(name, vllm, Tokenizer::Own);
            } else if let Some(vllm) = meet_one_of(self.named_renderers(&card), &card).await {
                return self.adopt(name, vllm, Tokenizer::Named);
            }
            tracing::warn!(
                model = &*name,
                "no renderer has the vocabulary of this model's workers: check their --renderer, \
                 or this gateway's --vllm"
            );
            sleep(pause).await;
            pause = SEARCH_PAUSE_MAX.min(2 * pause);
        }
    }

    /// The catalog comes first, so that `/health` never passes for a model that it lacks.
    fn adopt(self: &Arc<Self>, name: Arc<str>, vllm: Vllm, kind: fn(Arc<Vllm>) -> Tokenizer) {
        let vllm = Arc::new(vllm);
        self.state.lock().tokenizers.insert(name.clone(), kind(vllm.clone()));
        self.publish();
        self.driver.with(|shell, now| shell.gateway.set_vocabulary(now, &name, &vllm.identity));
        let cataloguer = self.clone();
        self.runtime.spawn(async move {
            let mut vllm = vllm;
            loop {
                let report = |has_one| {
                    cataloguer.driver.inspect(|shell| shell.set_has_renderer(&name, has_one));
                };
                vllm = tokio::select! {
                    next = vllm.successor() => Arc::new(next),
                    () = vllm.watch_renderers(report) => unreachable!("a watch never ends"),
                };
                tracing::info!(model = &*name, "its renderers have a new template or new parsers");
                cataloguer.state.lock().tokenizers.insert(name.clone(), kind(vllm.clone()));
                cataloguer.publish();
            }
        });
    }
}

fn with_adapters(base: CatalogEntry, card: &ModelCard) -> Vec<CatalogEntry> {
    let adapters = card.adapters.iter().map(|(name, &digest)| CatalogEntry {
        name: name.clone(),
        parent: Some(base.name.clone()),
        model: base.model.as_ref().map(|it| Arc::new(it.with_adapter(name.clone(), digest))),
        is_default: false,
        is_listed: base.is_listed,
    });
    adapters.chain([base.clone()]).collect()
}

/// The one that was met comes first in its list, since those before it may be other models'.
async fn meet_one_of(servers: Vec<Server>, card: &ModelCard) -> Option<Vllm> {
    for (place, server) in servers.iter().enumerate() {
        let met = timeout(DESCRIPTION_WAIT_MAX, Vllm::try_to_meet(vec![server.clone()])).await;
        if let Ok(Some(Err(why))) = &met {
            tracing::error!(vllm = %server, "{why}");
        } else if let Ok(Some(Ok(vllm))) = met
            && card.vocabularies.contains(&*vllm.identity)
        {
            vllm.set_servers(rotated(servers, place));
            return Some(vllm);
        }
    }
    None
}

fn rotated(mut servers: Vec<Server>, places: usize) -> Vec<Server> {
    let places = places.checked_rem(servers.len()).unwrap_or(0);
    servers.rotate_left(places);
    servers
}
