//! API keys, and the tenants that they name.

mod placeholders;
mod settings;

use std::collections::HashMap;
use std::sync::Arc;

use baton_gateway::{Code, Error, TenantTerms, Terms};
use baton_protocol::{Class, Tenant};
use baton_runtime::{Mutex, Secret, is_like_a_comment};
use http::{HeaderMap, header::AUTHORIZATION};

use self::placeholders::is_placeholder;
use self::settings::{KeySettings, LINE, TenantSettings, is_setting};

const NOT_A_COMMENT: &str = "a tenant or a key looks like a comment: a comment needs a line of its \
    own, which begins with `#`. If it is none, begin it with a letter or a digit";

/// Clones share their keys.
#[derive(Clone)]
pub struct ApiKeys {
    secret: Secret,
    file: Arc<Mutex<Option<KeyFile>>>,
    follower: Arc<Mutex<Option<Follower>>>,
}

type Follower = Box<dyn Fn(Vec<(Tenant, TenantTerms)>) + Send>;

#[derive(Default)]
struct KeyFile {
    /// From the hash of a key, so that a lookup's timing says nothing about the keys.
    keys: HashMap<Tenant, (Tenant, Class)>,
    tenants: HashMap<Tenant, Listed>,
    /// Those of the file before. A request whose key has just been looked up must still be billed by name.
    former_tenants: HashMap<Tenant, Listed>,
}

struct Listed {
    name: Arc<str>,
    settings: TenantSettings,
}

impl ApiKeys {
    /// Each distinct key is a tenant, and so is no key.
    pub fn none(secret: Secret) -> Self {
        Self { secret, file: Arc::default(), follower: Arc::default() }
    }

    /// `follow` is given the tenants' terms now, and those of each new file before its keys are valid.
    pub(crate) fn on_terms(&self, follow: impl Fn(Vec<(Tenant, TenantTerms)>) + Send + 'static) {
        let mut follower = self.follower.lock();
        self.file.lock().iter().for_each(|file| follow(file.terms()));
        *follower = Some(Box::new(follow));
    }

    pub(crate) fn look_up(&self, headers: &HeaderMap) -> Result<(Tenant, Terms), Error> {
        let authorization = headers.get(AUTHORIZATION).map(|value| value.as_bytes());
        let refusal = Code::InvalidApiKey
            .because("Send a valid key as `Authorization: Bearer KEY`, or in `x-api-key`.");
        let key = match authorization {
            None => headers.get("x-api-key").map_or(&[][..], |it| it.as_bytes().trim_ascii()),
            Some(value) => match value.split_at_checked("bearer".len()) {
                Some((scheme, key @ ([] | [b' ', ..])))
                    if scheme.eq_ignore_ascii_case(b"bearer") =>
                {
                    key.trim_ascii()
                }
                _ => return Err(refusal),
            },
        };
        let hash = tenant_named(&self.secret, key);
        match &*self.file.lock() {
            None => Ok((hash, Terms::default())),
            Some(file) => {
                let &(tenant, class) = file.keys.get(&hash).ok_or(refusal)?;
                let weight = file.tenants[&tenant].settings.terms().weight;
                Ok((tenant, Terms { class, weight, has_listed_key: true, ..Terms::default() }))
            }
        }
    }

    /// Whether the file gives it a limit of tokens.
    pub(crate) fn has_limit(&self, tenant: Tenant) -> bool {
        let file = self.file.lock();
        let listed = file.as_ref().and_then(|it| it.tenants.get(&tenant));
        listed.is_some_and(|it| it.settings.terms().tokens_per_minute.is_some())
    }

    /// For logs and metrics. Without a file a tenant's only name is its key, which is never shown.
    pub(crate) fn name_of(&self, tenant: Tenant) -> Option<Arc<str>> {
        let file = self.file.lock();
        let KeyFile { tenants, former_tenants, .. } = file.as_ref()?;
        tenants.get(&tenant).or_else(|| former_tenants.get(&tenant)).map(|it| it.name.clone())
    }

    /// From now on only these are valid: one `TENANT KEY` a line, with its settings. An error changes
    /// nothing, and never quotes a line, because it might hold a key.
    pub fn replace(&self, text: &str) -> Result<(), String> {
        let mut file = KeyFile::default();
        // A byte-order mark would hide the `#` of a comment, whose second word would be a key.
        let lines = text
            .lines()
            .map(|line| line.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}'));
        // That is also what a writer leaves when it fails at once.
        if lines.clone().all(str::is_empty) {
            return Err(
                "is empty: write one `TENANT KEY` a line, or only a comment to revoke every key"
                    .into(),
            );
        }
        for (line, number) in lines.zip(1..) {
            if !line.is_empty() && !line.starts_with('#') {
                file.add(&self.secret, line, number)
                    .map_err(|why| format!("line {number}: {why}"))?;
            }
        }
        let follower = self.follower.lock();
        follower.iter().for_each(|follow| follow(file.terms()));
        // The old keys are freed without the lock, which every request needs.
        let _old = {
            let mut current = self.file.lock();
            current.iter_mut().for_each(|it| file.former_tenants = std::mem::take(&mut it.tenants));
            current.replace(file)
        };
        Ok(())
    }
}

impl KeyFile {
    fn terms(&self) -> Vec<(Tenant, TenantTerms)> {
        self.tenants.iter().map(|(&tenant, it)| (tenant, it.settings.terms())).collect()
    }

    fn add(&mut self, secret: &Secret, line: &str, number: usize) -> Result<(), String> {
        let words = Vec::from_iter(line.split_whitespace());
        let &[name, key, ref settings @ ..] = &words[..] else { return Err(LINE.into()) };
        if is_like_a_comment(name) || is_like_a_comment(key) {
            return Err(NOT_A_COMMENT.into());
        }
        if is_setting(name) || is_setting(key) {
            return Err(LINE.into());
        }
        let settings = KeySettings::parse(settings)?;
        let class = settings.class.unwrap_or_default();
        let [tenant, hash] = [name, key].map(|word| tenant_named(secret, word.as_bytes()));
        // The file is still taken, or `alice REVOKED` would leave her old key valid.
        let earlier = if is_placeholder(key) {
            tracing::warn!(
                line = number,
                "--api-keys has a title or a placeholder for a key: it lets nobody in"
            );
            None
        } else {
            self.keys.insert(hash, (tenant, class))
        };
        match earlier {
            Some((other, _)) if other != tenant => {
                Err("that key is another tenant's already".into())
            }
            Some((_, other)) if other != class => {
                Err("an earlier line gives that key another `class`: remove one".into())
            }
            _ => {
                let listed = || Listed { name: name.into(), settings: TenantSettings::default() };
                self.tenants.entry(tenant).or_insert_with(listed).settings.merge(settings.tenant)
            }
        }
    }
}

/// Keyed with the cluster secret. Page origins, popularity counters, routes, IDs' keys and event
/// ids are all hashed from the tenant, so no client can work one out, or search for a collision.
fn tenant_named(secret: &Secret, name: &[u8]) -> Tenant {
    Tenant::named(secret.sign(name).as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys_after(texts: &[&str]) -> ApiKeys {
        let keys = ApiKeys::none(Secret::new("secret"));
        texts.iter().for_each(|text| _ = keys.replace(text));
        keys
    }

    #[test]
    fn a_tenant_that_is_removed_just_after_its_key_was_looked_up_keeps_its_name() {
        let keys = keys_after(&["ada sk-1\n", "bob sk-2\n"]);
        assert_eq!(keys.name_of(tenant_named(&keys.secret, b"ada")).as_deref(), Some("ada"));
    }

    fn terms(keys: &ApiKeys, key: &str) -> Option<(Class, u16, Option<u64>)> {
        let header = (AUTHORIZATION, format!("Bearer {key}").parse().unwrap());
        let (tenant, terms) = keys.look_up(&HeaderMap::from_iter([header])).ok()?;
        let limit = keys.file.lock().as_ref()?.tenants[&tenant].settings.terms().tokens_per_minute;
        Some((terms.class, terms.weight.get(), limit.map(u64::from)))
    }

    fn serves(keys: &ApiKeys, key: &str) -> bool {
        terms(keys, key).is_some()
    }

    #[test]
    fn a_class_is_a_keys_own_and_a_weight_and_a_limit_are_its_tenants() {
        let text =
            "a one\na two class=batch weight=3\na three tokens-per-minute=900 weight=3\nb Zm9v=\n";
        let as_saved = [
            text.to_string(),
            format!("\u{feff}{}", text.replace('\n', " \r\n\r\n")),
            text.replace(' ', "\t"),
            text.replace(' ', "\u{a0} ").trim_end().to_string(),
        ];
        for text in as_saved {
            let keys = keys_after(&[&text]);
            assert_eq!(terms(&keys, "one"), Some((Class::Interactive, 3, Some(900))));
            assert_eq!(terms(&keys, "two"), Some((Class::Batch, 3, Some(900))));
            assert_eq!(terms(&keys, "Zm9v="), Some((Class::Interactive, 1, None)));
        }
        let reloaded = keys_after(&[text, "a two weight=2\n"]);
        assert_eq!(terms(&reloaded, "two"), Some((Class::Interactive, 2, None)));
    }

    #[test]
    fn a_bad_setting_is_named_with_its_line_and_changes_nothing() {
        for (line, complaint) in [
            ("b secret class=flex", "`class` must be"),
            ("b secret weight=0", "from 1 to 1000"),
            ("b secret weight=1001", "from 1 to 1000"),
            ("b secret weight=1.5", "from 1 to 1000"),
            ("b secret tokens-per-minute=0", "at least 1"),
            ("b secret tokens-per-minute=1,000", "in digits alone"),
            ("b secret weight=2 weight=2", "`weight` is given twice"),
            ("b secret weight = 2", "no space around `=`"),
            ("b secret secret=2", "must be `TENANT KEY`"),
            ("b class=batch", "must be `TENANT KEY`"),
            ("b Tokens_Per_Minute=5", "must be `TENANT KEY`"),
            ("b token-per-minute=5", "must be `TENANT KEY`"),
            ("a secret weight=2", "another `weight`"),
            ("a secret tokens-per-minute=6", "another `tokens-per-minute`"),
            ("a new class=batch", "another `class`"),
        ] {
            let keys = keys_after(&["a old\n"]);
            let text = format!("a new weight=3 tokens-per-minute=5\n{line}\n");
            let error = keys.replace(&text).unwrap_err();
            assert!(error.starts_with("line 2: ") && error.contains(complaint), "{line}: {error}");
            assert!(!error.contains("secret"));
            assert!(serves(&keys, "old") && !serves(&keys, "new"));
        }
    }

    #[test]
    fn a_file_of_only_comments_revokes_the_last_key_and_an_empty_one_changes_nothing() {
        assert!(!serves(&keys_after(&["alice key-a\n", "# alice key-a\n"]), "key-a"));
        assert!(!serves(&keys_after(&["# alice key-a\n"]), "key-a"));
        assert!(serves(&keys_after(&["alice key-a\n", "", "\u{feff}\n"]), "key-a"));
    }

    #[test]
    fn a_comment_in_another_style_is_an_error_and_no_key() {
        let lines = "bob #revoked|bob //revoked|bob ;revoked|bob (revoked)|bob -|// keys|; keys|\
            -- keys|- keys|/*my keys*/|* keys|REM keys|% keys|<!--my keys-->|//bob key|[my keys]";
        for line in lines.split('|') {
            let keys = keys_after(&["a old\n"]);
            let error = keys.replace(&format!("a new\n{line}\n")).expect_err(line);
            assert_eq!(error, format!("line 2: {NOT_A_COMMENT}"));
            assert!(!serves(&keys, line.split_once(' ').unwrap().1));
        }
    }

    #[test]
    fn a_title_or_a_placeholder_is_no_key_and_its_lines_settings_still_hold() {
        let words = "key KEY API-Key api_key Token null None N/A REVOKED TODO changeme sk-... \
            sk-xxxx YOUR_API_KEY_HERE $ADA_KEY ${key_1} {{ada.key}}";
        for word in words.split_whitespace() {
            let keys = keys_after(&["ada sk-0\n", &format!("ada {word} weight=2\nada sk-1f0c\n")]);
            assert!(!serves(&keys, word) && !serves(&keys, "sk-0"), "{word}");
            assert_eq!(terms(&keys, "sk-1f0c"), Some((Class::Interactive, 2, None)));
        }
        for key in ["sk-9a77", "key-a", "key1", "x", "sk-abcd", "$2b$Qx", "hunter2"] {
            assert!(serves(&keys_after(&[&format!("ada {key}\n")]), key), "{key}");
        }
    }

    #[test]
    fn a_comment_after_a_byte_order_mark_is_not_a_key() {
        let keys = keys_after(&["\u{feff}# keys\nalice key-a\n\u{feff}# more\n"]);
        assert!(serves(&keys, "key-a") && !serves(&keys, "keys") && !serves(&keys, "more"));
    }
}

#[cfg(test)]
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "they share IDs and caches")]
    fn with_no_keys_a_tenants_name_is_not_that_tenant() {
        let tenant = |keys: &ApiKeys, key: &str| {
            let header = (AUTHORIZATION, format!("Bearer {key}").parse().unwrap());
            keys.look_up(&HeaderMap::from_iter([header])).unwrap().0
        };
        let keys = ApiKeys::none(Secret::new("secret"));
        let stranger = tenant(&keys, "ada");
        keys.replace("ada sk-1\n").unwrap();
        assert!(tenant(&keys, "sk-1") != stranger, "they share IDs and caches");
    }
}
