//! The values of `format` that a schema may have. The engine's grammar has the same patterns.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use idna::uts46::{AsciiDenyList, Hyphens, Uts46};

use super::regex::Regex;
use super::{Stop, Walk};

/// Text that IDNA 2008 forbids in a label and UTS 46 allows: RFC 5892, sections 2.6 and A.3 to A.9.
const FORBIDDEN_IN_LABELS: &str = concat!(
    r"[\u0640\u07fa\u302e\u302f\u3031-\u3035\u303b]|(^|[^l])\u00b7|\u00b7($|[^l])",
    r"|\u0375($|[^\u0370-\u03ff\u1f00-\u1fff])|(^|[^\u0591-\u05f4])[\u05f3\u05f4]",
    r"|^[^\u3041-\u30fa\u3400-\u9fff]*\u30fb[^\u3041-\u30fa\u3400-\u9fff]*$",
    r"|[\u0660-\u0669].*[\u06f0-\u06f9]|[\u06f0-\u06f9].*[\u0660-\u0669]",
);

/// The pattern that a string of that format matches. Any other format is an annotation, or was refused.
pub fn pattern_of_format(format: &str) -> Option<&'static str> {
    static PATTERNS: LazyLock<BTreeMap<&str, String>> = LazyLock::new(patterns);
    PATTERNS.get(format).map(String::as_str)
}

fn patterns() -> BTreeMap<&'static str, String> {
    let fourth = "(0[48]|[2468][048]|[13579][26])";
    let day = r"(0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31";
    let date = format!(r"(\d{{4}}-({day})|(\d\d{fourth}|({fourth}|00)00)-02-29)");
    let time = r"([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d+)?([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)";
    let hours = r"T(\d+H(\d+M(\d+S)?)?|\d+M(\d+S)?|\d+S)";
    let duration = format!(r"P(\d+W|{hours}|(\d+Y(\d+M(\d+D)?)?|\d+M(\d+D)?|\d+D)({hours})?)");

    let (hex, byte) = (r"[\dA-Fa-f]", r"(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)");
    let ipv4 = format!(r"({byte}\.){{3}}{byte}");
    let ipv6 = ipv6(&format!("{hex}{{1,4}}"), &ipv4);
    let host = r"[A-Za-z\d]+((-+|\.)[A-Za-z\d]+)*";
    let atom = r"[\w!#$%&'*+/=?^`{|}~-]+";
    let mailbox = format!(r#"({atom}(\.{atom})*|"([ !#-\[\]-~]|\\[ -~])*")"#);
    let email = format!(r"{mailbox}@({host}|\[({ipv4}|[Ii][Pp][Vv]6:{ipv6})\])");

    // RFC 3986.
    let letter = |more: &str| format!(r"([\w.~!$&'()*+,;={more}-]|%{hex}{hex})");
    let (user, name, step) = (letter(":"), letter(""), letter(":@"));
    let literal = format!(r"\[({ipv6}|[Vv]{hex}+\.[\w.~!$&'()*+,;=:-]+)\]");
    let (steps, query) = (format!("(/{}*)?", letter(":@/")), letter(":@/?"));
    let rooted = format!(r"//({user}*@)?({literal}|{name}*)(:\d*)?{steps}|/({step}+{steps})?");
    let (scheme, end) = (r"[A-Za-z][A-Za-z\d+.-]*:", format!(r"(\?{query}*)?(#{query}*)?"));
    let uri = format!("{scheme}({rooted}|{step}+{steps})?{end}");
    let relative = format!("{scheme}({step}+{steps})?|{}+{steps}", letter("@"));
    let reference = format!("(({scheme})?({rooted})|{relative})?{end}");

    // RFC 6570.
    let variable = format!(r"(\w|%{hex}{hex})(\.?(\w|%{hex}{hex}))*(:[1-9]\d{{0,3}}|\*)?");
    let text = format!(r#"[^\x00-\x20\x7f-\x9f"%<>\\^`{{|}}]|%{hex}{hex}"#);
    let template = format!(r"({text}|\{{[+#./;?&=,!@|]?{variable}(,{variable})*\}})*");

    let patterns = [
        ("date-time", format!("{date}[Tt]{time}")),
        ("date", date),
        ("time", time.into()),
        ("duration", duration),
        ("email", email),
        ("hostname", host.into()),
        ("ipv4", ipv4),
        ("ipv6", ipv6),
        ("uuid", format!("{hex}{{8}}(-{hex}{{4}}){{3}}-{hex}{{12}}")),
        ("uri", uri),
        ("uri-reference", reference),
        ("uri-template", template),
    ];
    patterns.into_iter().map(|(format, it)| (format, format!("^{it}$"))).collect()
}

/// Eight groups, or fewer around a `::`. The last two may be written as an IPv4 address.
fn ipv6(group: &str, ipv4: &str) -> String {
    let up_to = |most: usize| match most {
        0 => String::new(),
        _ => format!("({group}(:{group}){{0,{}}})?", most - 1),
    };
    let short = (0..8).map(|before| format!("|{}::{}", up_to(before), up_to(7 - before)));
    let heads = (0..6).map(|before| format!("|{}::({group}:){{0,{}}}", up_to(before), 5 - before));
    let (short, heads) = (String::from_iter(short), String::from_iter(heads));
    format!("(({group}:){{7}}{group}{short}|(({group}:){{6}}{heads}){ipv4})")
}

impl Walk<'_> {
    pub(super) fn has_format(&mut self, format: &str, text: &str) -> Result<bool, Stop> {
        static REGEXES: LazyLock<BTreeMap<&str, Regex>> =
            LazyLock::new(|| patterns().iter().map(|(&format, it)| (format, read(it))).collect());
        let Some(regex) = REGEXES.get(format) else { return Ok(true) };
        self.spend(4 * text.len())?;
        if !finds(regex, text) {
            return Ok(false);
        }
        match format {
            "time" => Ok(has_a_real_second(text)),
            "date-time" => Ok(has_a_real_second(&text["2000-01-01T".len()..])),
            "hostname" => self.is_in_dns(text),
            "email" => {
                let (mailbox, host) = text.rsplit_once('@').expect("it has matched");
                Ok(text.len() <= 254 && mailbox.len() <= 64 && self.is_in_dns(host)?)
            }
            _ => Ok(true),
        }
    }

    /// Whether DNS allows that name, by its lengths and by what its Punycode stands for.
    fn is_in_dns(&mut self, host: &str) -> Result<bool, Stop> {
        static FORBIDDEN: LazyLock<Regex> = LazyLock::new(|| read(FORBIDDEN_IN_LABELS));
        if host.len() > 253 || host.split('.').any(|label| label.len() > 63) {
            return Ok(false);
        }
        for label in host.split('.').filter(|it| it.to_ascii_lowercase().starts_with("xn--")) {
            self.spend(label.len())?;
            let (text, verdict) =
                Uts46::new().to_unicode(label.as_bytes(), AsciiDenyList::STD3, Hyphens::Check);
            if verdict.is_err() || finds(&FORBIDDEN, &text) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Searches with one of the patterns here, which take a few steps for each letter.
fn finds(regex: &Regex, text: &str) -> bool {
    regex.is_match(text, &mut { usize::MAX }).is_ok_and(|it| it)
}

fn read(pattern: &str) -> Regex {
    Regex::new(pattern).expect("it is well formed")
}

/// A leap second is the last of a day in UTC. `time` has matched the pattern of its format.
fn has_a_real_second(time: &str) -> bool {
    let number = |at: usize| time[at..at + 2].parse::<i32>().unwrap_or(0);
    let minutes = |at| 60 * number(at) + number(at + 3);
    let offset = |sign| time.find(sign).map_or(0, |at| minutes(at + 1));
    number(6) < 60 || (minutes(0) + 1 - offset('+') + offset('-')) % (24 * 60) == 0
}
