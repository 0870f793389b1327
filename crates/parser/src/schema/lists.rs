//! Finds the few entries of a long `enum`, `anyOf` or `oneOf` that a value could keep to.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};

use super::{Stop, Value, Walk};

/// A shorter list is tried in order.
const ENTRIES_MIN: usize = 4;

/// The indexes of a list's entries, by their tags. A tag is a value that an entry lists, for all of
/// a value or for one of its properties.
#[derive(Default)]
pub(super) struct Lookup {
    untagged: Vec<usize>,
    /// By the property's name, and then by the tag's hash.
    tagged: BTreeMap<Option<String>, HashMap<u64, Vec<usize>>>,
    hasher: RandomState,
    /// Otherwise no array or object need be hashed.
    has_containers: bool,
}

impl Lookup {
    fn add(&mut self, index: usize, name: Option<&String>, tags: &[Value]) {
        let indexes = self.tagged.entry(name.cloned()).or_default();
        for tag in tags {
            self.has_containers |= tag.is_container();
            indexes.entry(self.hasher.hash_one(tag)).or_default().push(index);
        }
    }
}

impl<'a> Walk<'a> {
    /// The entries that `value` may keep to. Those of an `enum` are values, and the others schemas.
    pub(super) fn candidates(
        &mut self,
        keyword: &str,
        list: &'a [Value],
        value: &Value,
    ) -> Result<Vec<&'a Value>, Stop> {
        if list.len() < ENTRIES_MIN {
            return Ok(list.iter().collect());
        }
        let address = list.as_ptr().addr();
        if !self.checker.lookups.contains_key(&address) {
            let lookup = self.lookup_of(keyword, list)?;
            self.checker.lookups.insert(address, lookup);
        }
        let Lookup { untagged, tagged, hasher, has_containers } = &self.checker.lookups[&address];
        let (mut found, mut steps) = (untagged.clone(), tagged.len());
        for (name, indexes) in tagged.iter() {
            match name.as_ref().map_or(Some(value), |it| value.get(it)) {
                Some(tag) if tag.is_container() && !has_containers => {}
                Some(tag) => {
                    steps = steps.saturating_add(tag.steps());
                    if steps <= self.checker.steps {
                        found.extend(indexes.get(&hasher.hash_one(tag)).into_iter().flatten());
                    }
                }
                None => found.extend(indexes.values().flatten()),
            }
        }
        self.spend(steps.saturating_add(found.len()))?;
        found.sort_unstable();
        found.dedup();
        Ok(found.into_iter().map(|index| &list[index]).collect())
    }

    fn lookup_of(&mut self, keyword: &str, list: &'a [Value]) -> Result<Lookup, Stop> {
        let mut lookup = Lookup::default();
        for (index, entry) in list.iter().enumerate() {
            let tags = match keyword {
                "enum" => Some((None, std::slice::from_ref(entry))),
                _ => self.tags_of(entry)?,
            };
            let Some((name, tags)) = tags else {
                lookup.untagged.push(index);
                continue;
            };
            self.spend(name.map_or(0, |it| it.len() / 64))?;
            tags.iter().try_for_each(|it| self.spend(it.steps().saturating_add(2)))?;
            lookup.add(index, name, tags);
        }
        Ok(lookup)
    }

    /// Of a branch's properties, the one that lists the fewest values tells it apart best.
    fn tags_of(&mut self, branch: &'a Value) -> Result<Option<Tags<'a>>, Stop> {
        let target = self.resolve(&branch["$ref"])?.unwrap_or(branch);
        let properties = target["properties"].fields().map(|(name, it)| (Some(name), it));
        self.spend(1 + properties.size_hint().0)?;
        let tags = [(None, target)].into_iter().chain(properties).filter_map(|(name, rule)| {
            let listed = rule.get("const").map(std::slice::from_ref);
            let is_nullable = [branch, rule].iter().any(|it| it["nullable"].is_true());
            Some((name, listed.or(rule.get("enum").map(Value::items)).filter(|_| !is_nullable)?))
        });
        Ok(tags.min_by_key(|it| it.1.len()))
    }
}

/// A property's name, unless they are for all of a value, and the values that it may have.
type Tags<'a> = (Option<&'a String>, &'a [Value]);
