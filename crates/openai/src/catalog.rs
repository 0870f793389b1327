//! The models that clients may ask for, and which of them a body names.

use std::fmt;
use std::sync::Arc;

use baton_gateway::{Code, Error};
use baton_protocol::{AdapterDigest, NameDigest};
use serde::Deserializer as _;
use serde::de::{IgnoredAny, MapAccess, Visitor};
use tokio::sync::watch;

use crate::Model;
use crate::body::BodyLimit;
use crate::dialect::options::malformed;
use crate::dialect::{Text, mended};
use crate::model_key::ModelKey;

/// Most clients name the model first. It is looked for in this much before the whole body is read.
const FIRST_BYTES: usize = 512;

/// A guess looks at so many fields with that name. A tool's schema may have some.
const GUESSES_MAX: usize = 32;

pub(crate) const NOT_READY: Error = Code::Unavailable
    .because("No worker or no renderer of this model has answered yet. Try again later.");

/// No worker has it. An answer that has begun has its own adapter, which takes its place.
const NO_ADAPTER: AdapterDigest = AdapterDigest(0);

/// Clones share one list, which may be replaced at any time.
#[derive(Clone, Default)]
pub struct Catalog(watch::Sender<Arc<Listing>>);

#[derive(Clone)]
pub struct CatalogEntry {
    pub name: Arc<str>,
    /// If it is an adapter, the model that it is for.
    pub parent: Option<Arc<str>>,
    /// `None` until its tokenizer is known.
    pub model: Option<Arc<Model>>,
    /// It is for the requests that name no model.
    pub is_default: bool,
    /// `/v1/models` has it.
    pub is_listed: bool,
}

/// The catalog at one instant.
#[derive(Default)]
pub(crate) struct Listing {
    /// Adapters come last.
    pub(crate) entries: Vec<CatalogEntry>,
    /// Until then, a model that it lacks may yet exist.
    is_complete: bool,
}

impl Catalog {
    /// A model's name goes before an adapter's. One that adapters of two models have stands for neither.
    pub fn replace(&self, entries: Vec<CatalogEntry>, is_complete: bool) {
        let (mut entries, mut adapters): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|it| it.parent.is_none());
        adapters.retain(|it| entries.iter().all(|model| model.name != it.name));
        adapters.sort_by(|a, b| a.name.cmp(&b.name));
        let namesakes = adapters.chunk_by(|a, b| a.name == b.name);
        entries.extend(namesakes.filter(|it| it.len() == 1).flatten().cloned());
        self.0.send_replace(Arc::new(Listing { entries, is_complete }));
    }

    pub(crate) fn listing(&self) -> Arc<Listing> {
        self.0.borrow().clone()
    }

    /// Returns once that is no longer the latest listing.
    pub(crate) async fn change_from(&self, listing: &Arc<Listing>) {
        _ = self.0.subscribe().wait_for(|it| !Arc::ptr_eq(it, listing)).await;
    }
}

impl Listing {
    pub(crate) fn find(&self, name: &str) -> Result<&CatalogEntry, Error> {
        let unknown = if self.is_complete { Error::NO_SUCH_MODEL } else { NOT_READY };
        self.entries.iter().find(|entry| *entry.name == *name).ok_or(unknown)
    }

    /// The largest of any model, since a body is read before its model is known.
    pub(crate) fn body_limit(&self) -> BodyLimit {
        let contexts =
            self.entries.iter().filter_map(|entry| entry.model.as_ref()?.context_tokens());
        BodyLimit::for_context(contexts.max().unwrap_or(0))
    }

    /// As [`Listing::choose`], if that needs no more than the start of the body. A sole model is
    /// chosen unseen, and its own parse checks the name.
    pub(crate) fn choose_at_once(&self, body: &[u8]) -> Option<Result<&CatalogEntry, Error>> {
        if let [only @ CatalogEntry { model: Some(_), .. }] = &self.entries[..]
            && self.is_complete
        {
            return Some(Ok(only));
        }
        Some(self.resolve(&named_in(&body[..body.len().min(FIRST_BYTES)]).ok()?))
    }

    pub(crate) fn choose(&self, body: &[u8]) -> Result<&CatalogEntry, Error> {
        self.resolve(&named_in(&mended(body)).map_err(|error| malformed("a request", error))?)
    }

    /// For a body whose answer began with that model, or else with the default one. Any other name in the body
    /// is an adapter's, which need not be loaded any more.
    pub(crate) fn choose_again(
        &self,
        body: &[u8],
        model: Option<NameDigest>,
    ) -> Result<CatalogEntry, Error> {
        let name = named_in(&mended(body)).map_err(|error| malformed("a request", error))?;
        let is_it = |entry: &&CatalogEntry| {
            entry.parent.is_none()
                && model.map_or(entry.is_default, |it| it == NameDigest::of(&entry.name))
        };
        let gone = if self.is_complete { Error::MODEL_GONE } else { NOT_READY };
        let Some(base) = self.entries.iter().find(is_it) else {
            return Err(self.resolve(&name).err().unwrap_or(gone));
        };
        if name.is_empty() {
            return Ok(base.clone());
        }
        if let Some(loaded) = self.find(&name).ok().filter(|it| *it.base() == base.name) {
            return Ok(loaded.clone());
        }
        let (name, plain) = (Arc::<str>::from(name), base.model()?);
        if !plain.is_real() {
            return Err(Error::NO_SUCH_MODEL);
        }
        let model = Some(Arc::new(plain.with_adapter(name.clone(), NO_ADAPTER)));
        Ok(CatalogEntry { name, parent: Some(base.name.clone()), model, ..base.clone() })
    }

    /// Whether a body for that model may once have been for another: one that names none, or an adapter.
    pub(crate) fn may_have_replaced_another(&self, model: &Model) -> bool {
        let is_default = || self.find(&model.name).is_ok_and(|it| it.is_default);
        self.has_several() && (model.adapter.is_some() || is_default())
    }

    pub(crate) fn has_several(&self) -> bool {
        self.entries.get(1).is_some_and(|it| it.parent.is_none())
    }

    /// Guesses the model without parsing the body. A wrong guess harms only the tenant that sent it.
    pub(crate) fn guess(&self, body: &[u8]) -> ModelKey {
        let default =
            || Some(ModelKey::of(&self.resolve("").ok().filter(|_| self.has_several())?.name));
        self.named_in(body).or_else(default).unwrap_or_default()
    }

    /// The same, from the start of a body, which may name none. With one model there is nothing to guess.
    pub(crate) fn named_in(&self, body: &[u8]) -> Option<ModelKey> {
        const NAME: &[u8] = br#""model""#;
        if !self.has_several() {
            return None;
        }
        let named = memchr::memmem::find_iter(body, NAME).take(GUESSES_MAX).find_map(|at| {
            let rest = &body[at + NAME.len()..body.len().min(at + FIRST_BYTES)];
            let value = rest.trim_ascii_start().strip_prefix(b":")?;
            let name = serde_json::Deserializer::from_slice(value).into_iter::<String>().next()?;
            self.find(&name.ok()?).ok()
        });
        named.map(|it| ModelKey::of(it.base()))
    }

    fn resolve(&self, name: &str) -> Result<&CatalogEntry, Error> {
        match &self.entries[..] {
            _ if !name.is_empty() => self.find(name),
            [only] => Ok(only),
            all if !all.iter().any(|entry| entry.is_default || entry.is_listed) => Err(NOT_READY),
            all => all.iter().find(|entry| entry.is_default).ok_or(Error::invalid(
                Some("model"),
                "There are several models, so name one. GET /v1/models lists them.",
            )),
        }
    }
}

impl CatalogEntry {
    /// The model whose workers serve it.
    pub(crate) fn base(&self) -> &Arc<str> {
        self.parent.as_ref().unwrap_or(&self.name)
    }

    pub(crate) fn model(&self) -> Result<Arc<Model>, Error> {
        self.model.clone().ok_or(NOT_READY)
    }
}

/// The body's top-level `model`, which is empty if it has none. Nothing after that field is read.
fn named_in(body: &[u8]) -> serde_json::Result<String> {
    let mut name = None;
    let result = serde_json::Deserializer::from_slice(body).deserialize_map(ModelField(&mut name));
    name.map_or_else(|| result.map(|()| String::new()), Ok)
}

struct ModelField<'a>(&'a mut Option<String>);

impl<'de> Visitor<'de> for ModelField<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(Text(field)) = map.next_key()? {
            if field == "model" {
                *self.0 = Some(map.next_value::<Option<String>>()?.unwrap_or_default());
                break;
            }
            map.next_value::<IgnoredAny>()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listing(default: &str) -> Listing {
        let entry = |name: &str| CatalogEntry {
            name: name.into(),
            parent: None,
            model: None,
            is_default: name == default,
            is_listed: true,
        };
        Listing { entries: ["a", "b"].map(entry).into(), is_complete: true }
    }

    #[test]
    fn a_guess_passes_over_a_schemas_field_and_quoted_text() {
        for (body, model) in [
            (r#"{"x": {"model": {}}, "y": "\"model\": \"a\"", "model" : "\u0062"}"#, "b"),
            (r#"{"required": ["model"]}"#, "a"),
        ] {
            assert_eq!(listing("a").guess(body.as_bytes()), ModelKey::of(model), "{body}");
        }
    }

    #[test]
    fn an_adapter_counts_as_its_model_and_a_name_that_is_in_doubt_stands_for_no_adapter() {
        let (catalog, mut entries) = (Catalog::default(), listing("a").entries);
        for (name, parent) in [("own", "b"), ("twice", "a"), ("twice", "b"), ("b", "a")] {
            let (name, parent) = (name.into(), Some(parent.into()));
            entries
                .insert(0, CatalogEntry { name, parent, is_default: false, ..entries[0].clone() });
        }
        catalog.replace(entries, true);
        let base = |name| catalog.listing().find(name).ok().map(|it| it.base().to_string());
        assert_eq!(["own", "twice", "b"].map(base), [Some("b".into()), None, Some("b".into())]);
        assert_eq!(catalog.listing().guess(br#"{"model": "own"}"#), ModelKey::of("b"));
    }

    #[test]
    fn a_gateway_that_is_starting_does_not_say_that_a_model_does_not_exist() {
        let listing = Listing { is_complete: false, ..listing("a") };
        assert_eq!(listing.find("c").err().map(|it| it.code), Some(Code::Unavailable));
    }

    #[test]
    fn only_the_top_level_field_chooses_the_model_wherever_it_stands() {
        let long = "x".repeat(2 * FIRST_BYTES);
        for (default, body, chosen) in [
            ("a", r#"{"model": "b"}"#.into(), Ok("b")),
            ("a", r#"{"mod\u0065l": "\u0062"}"#.into(), Ok("b")),
            ("a", "\u{feff}{\"model\": \"b\"}".into(), Ok("b")),
            ("a", format!(r#"{{"x": {{"model": "a"}}, "y": "{long}", "model": "b"}}"#), Ok("b")),
            ("a", r#"{"messages": [{"model": "b"}]}"#.into(), Ok("a")),
            ("a", r#"{"model": null}"#.into(), Ok("a")),
            ("a", r#"{"model": "c"}"#.into(), Err(Code::ModelNotFound)),
            ("a", r#"{"model": 1}"#.into(), Err(Code::InvalidRequest)),
            ("a", "[]".into(), Err(Code::InvalidRequest)),
            ("", "{}".into(), Err(Code::InvalidRequest)),
        ] {
            let (listing, bytes) = (listing(default), body.as_bytes());
            let entry = listing.choose_at_once(bytes).unwrap_or_else(|| listing.choose(bytes));
            assert_eq!(entry.map(|it| &*it.name).map_err(|it| it.code), chosen, "{body}");
        }
    }
}
