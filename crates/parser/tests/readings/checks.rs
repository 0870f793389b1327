//! Calls and content, held against their schemas and constraints.

use super::*;

/// Why a strict call with that value fails, or nothing.
fn objection(schema: &Value, value: &Value, definitions: Value) -> String {
    let parameters = json!({"properties": {"x": schema}, "$defs": definitions});
    let setup = Setup { tools: Some(tools("hermes", parameters, true)), ..Setup::default() };
    let (pieces, result) = parse(setup, &hermes(&json!({"x": value}).to_string()), End::Stop);
    assert_eq!(pieces.contains(&Piece::CallEnd), result.is_ok());
    result.err().map(|it| it.to_string()).unwrap_or_default()
}

#[test]
fn a_strict_call_ends_only_if_it_keeps_to_its_schema() {
    let cases = json!([
        [{"type": "integer"}, 1.0, 1.5], [{"type": ["string", "null"]}, null, 1],
        [{"const": [1, {"a": 2}]}, [1.0, {"a": 2}], [1, {"b": 2}]], [{"enum": ["a", 1]}, 1, "1"],
        [{"minimum": 2}, 2, 1.9], [{"maximum": 9007199254740992_u64}, 1, 9007199254740993_u64],
        [{"exclusiveMinimum": 2}, 3, 2], [{"exclusiveMaximum": 2}, 1, 2], [{"multipleOf": 7}, 14, 15],
        [{"minLength": 2}, "ab", "é"], [{"maxLength": 1}, "é", "ab"], [{"pattern": "^\\W$"}, "é", "a"],
        [{"multipleOf": 0.01}, 19.99, 19.991], [{"type": "string", "nullable": true}, null, 1],
        [{"uniqueItems": true}, Vec::from_iter(0..3000), [{"a": [1]}, {"a": [1.0]}]],
        [{"allOf": [{"properties": {"a": {}}}], "unevaluatedProperties": false}, {"a": 1}, {"b": 1}],
        [{"anyOf": [{"properties": {"a": false}}, {}], "unevaluatedProperties": false}, {}, {"a": 1}],
        [{"pattern": "^(a+)+$"}, "aa", "a".repeat(100) + "!"],
        [{"minItems": 1}, [1], []], [{"maxItems": 1}, [1], [1, 2]], [{"uniqueItems": true}, [1, 2], [1, 1.0]],
        [{"prefixItems": [{"const": 1}], "items": {"const": 2}}, [1, 2], [1, 1]],
        [{"contains": {"const": 1}}, [2, 1], [2]], [{"required": ["a"]}, {"a": 1}, {}],
        [{"properties": {"a": {}}, "additionalProperties": false}, {"a": 1}, {"b": 1}],
        [{"patternProperties": {"^a": {"const": 1}}}, {"b": 2}, {"ab": 2}],
        [{"propertyNames": {"maxLength": 1}}, {"a": 1}, {"ab": 1}], [{"minProperties": 1}, {"a": 1}, {}],
        [{"dependentRequired": {"a": ["b"]}}, {"b": 1}, {"a": 1}],
        [{"anyOf": [{"const": 1}, {"const": 2}]}, 2, 3], [{"oneOf": [{"minimum": 1}, {"maximum": 2}]}, 3, 1],
        [{"allOf": [{"minimum": 1}, {"maximum": 2}]}, 1, 3], [{"not": {"const": 1}}, 2, 1],
        [{"if": {"const": 1}, "else": {"const": 2}}, 1, 3], [{"$ref": "#/$defs/one"}, 1, 2],
    ]);
    assert_tells_apart(cases);
    let why = objection(&json!({"items": {"type": "string"}}), &json!(["a", 1]), json!({}));
    assert_eq!(why, "the call of `w` breaks `type` at `$.x[1]`");
}

/// Each case is a schema, a value that keeps to it, and one that does not.
fn assert_tells_apart(cases: Value) {
    for case in cases.as_array().unwrap() {
        let objection = |value| objection(&case[0], value, json!({"one": {"const": 1}}));
        assert_eq!(objection(&case[1]), "", "{case}");
        assert!(objection(&case[2]).contains("breaks"), "{case}");
    }
}

#[test]
fn a_count_may_be_written_with_a_point() {
    assert_tells_apart(json!([
        [{"contains": {"const": 1}, "minContains": 2.0}, [1, 1], [1]],
        [{"contains": {"const": 1}, "maxContains": 1.0}, [1], [1, 1]],
    ]));
}

#[test]
fn what_any_part_of_a_schema_has_evaluated_is_not_unevaluated() {
    assert_tells_apart(json!([
        [{"allOf": [{"prefixItems": [{}]}], "unevaluatedItems": false}, [1], [1, 2]],
        [{"contains": {"const": 1}, "unevaluatedItems": false}, [1, 1], [1, 2]],
        [{"anyOf": [{"unevaluatedItems": {"const": 1}}, {}], "unevaluatedItems": false}, [1], [2]],
        [{"anyOf": [{"unevaluatedProperties": {"const": 1}}, {}], "unevaluatedProperties": false}, {"a": 1}, {"a": 2}],
    ]));
}

#[test]
fn an_older_drafts_tuples_and_bounds_are_checked() {
    assert_tells_apart(json!([
        [{"items": [{"const": 1}], "additionalItems": {"const": 2}}, [1, 2], [1, 1]],
        [{"minimum": 1, "exclusiveMinimum": true}, 2, 1], [{"maximum": 1, "exclusiveMaximum": true}, 0, 1],
    ]));
}

#[test]
fn a_name_or_a_uri_keeps_to_all_of_its_syntax() {
    let case = |format, right, wrong| json!([{"format": format}, right, wrong]);
    assert_tells_apart(Value::from_iter([
        case("hostname", "xn--bcher-kva.example", "xn--a.example"),
        // A middle dot stands only between two of the letter l.
        case("hostname", "xn--collecci-ioa91d.cat", "xn--ab-0ea.cat"),
        case("email", r#""a b"@[192.0.2.1]"#, "a@xn--a.example"),
        case("uri", "http://[::1.2.3.4]:80/", "http://a:b/"),
        case("uri", "http://[v1.a]", "http://[1::2::3]"),
        case("uri-reference", "//a@b", "//a@b@c"),
        case("uri-template", "{a.b:12,c*}", "{a..b}"),
        case("duration", "P1Y0M2D", "P1Y2D"),
    ]));
}

#[test]
fn content_succeeds_only_if_it_is_known_to_keep_to_the_rules_that_no_grammar_holds() {
    let link = |index: usize| json!({"$ref": format!("#/$defs/{index}")});
    let fork =
        |index: usize| (index.to_string(), json!({"allOf": [link(index + 1), link(index + 1)]}));
    let forks = Value::from_iter((0..60).map(fork).chain([("60".into(), json!({}))]));
    for (schema, text) in [
        (json!({"$defs": forks, "not": link(0)}), "1"),
        (json!({"not": {"$ref": "other.json"}}), "1"),
        (json!({"contains": {"pattern": "(?=b)b"}}), r#"["a"]"#),
        (json!({"uniqueItems": true}), "[1e999, 1e999]"),
    ] {
        let constraint = Some(Constraint::Schema(schema.to_string().into()));
        assert!(
            parse(Setup { constraint, ..Setup::default() }, text, End::Stop).1.is_err(),
            "{text}"
        );
    }
}

#[test]
fn a_schema_that_would_take_for_ever_is_checked_at_once_or_is_an_error() {
    let link = |index: usize| json!({"$ref": format!("#/$defs/{index}")});
    let fork =
        |index: usize| (index.to_string(), json!({"allOf": [link(index + 1), link(index + 1)]}));
    let forks = Value::from_iter((0..60).map(fork).chain([("60".into(), json!({"const": 1}))]));
    assert_eq!(objection(&link(0), &json!(1), forks.clone()), "");
    assert!(objection(&link(0), &json!(2), forks.clone()).contains("breaks `const`"));
    assert!(objection(&link(0), &json!(1), json!({"0": link(0)})).contains("too costly"));
    for definitions in [forks, json!({"0": link(0)})] {
        let parameters = json!({"properties": {"x": link(0)}, "$defs": definitions});
        let tools = Some(tools(QWEN, parameters, false));
        assert_eq!(read(Setup { tools, ..Setup::default() }, &qwen("1")), "[w {?");
    }
}

/// A replay needs no model, so its check would hold up every other client of that thread.
#[test]
fn a_short_call_cannot_buy_a_long_check() {
    let bounds = Vec::from_iter((0..500).map(|it| json!({"minimum": -it})));
    let schema = json!({"items": {"allOf": bounds}});
    assert!(objection(&schema, &json!(vec![1; 500]), json!({})).contains("too costly"));
    let schema = json!({"pattern": "(aa?){2000}b"});
    assert!(objection(&schema, &json!("a".repeat(4000)), json!({})).contains("too costly"));

    let names = Vec::from_iter((0..250).map(|index| format!("country {index}")));
    assert_eq!(objection(&json!({"items": {"enum": names}}), &json!(names), json!({})), "");
}

#[test]
fn a_large_pattern_is_checked_wherever_it_stands() {
    let name = json!({"pattern": r"^[\p{L} ]{1,100}$"});
    let words = Vec::from_iter((0..1000).map(|it| format!("{it:x}word")));
    let word = format!("({})", words.join("|"));
    assert_tells_apart(json!([
        [name, "Zoë Ωmega", "x; DROP TABLE 1"], [{"not": name}, "1", "é"],
        [{"oneOf": [name, {"pattern": "^1$"}]}, "1", "2"],
        [{"patternProperties": {r"^\p{L}{1,20}$": false}}, {"1": 1}, {"é": 1}],
        [{"pattern": "^[^<>]{1,5000}$"}, "é".repeat(5000), "é".repeat(5001)],
        [{"pattern": "^.{0,2000000000}$"}, "a".repeat(9000), "\n"],
        [{"pattern": ".{3000,}"}, "a".repeat(9000), "a".repeat(2999)],
        [{"pattern": "^([a-z]{1,100} ?){1,100}$"}, "abcdefg ".repeat(100), "abcdefg ".repeat(101)],
        [{"pattern": "^((a{1,20}){1,20}){1,20}$"}, "a".repeat(8000), "a".repeat(8001)],
        [{"pattern": "^((((((((a+b?)+c?)+d?)+e?)+f?)+g?)+h?)+i?)+$"}, "a".repeat(900), "a".repeat(900) + "!"],
        [{"pattern": format!("^{word}( {word})*$")}, words.join(" "), words.join(" ") + "s"],
        [{"pattern": r"\bb\B|a$b"}, "a bc", "abc b"],
    ]));
}

#[test]
fn everyday_schemas_are_not_too_costly_for_long_answers() {
    let codes = Vec::from_iter((0..5000).map(|it| format!("C{it}")));
    let titled = Vec::from_iter(codes.iter().map(|it| json!({"const": it, "title": it})));
    let field = |it| (format!("f{it}"), json!({"pattern": format!(r"^[\p{{L}} '-]{{1,{it}}}$")}));
    let names = Value::from_iter((40..140).map(|it| (format!("f{it}"), "Some words")));
    for (schema, value) in [
        (json!({"items": {"enum": codes}}), json!(codes)),
        (json!({"items": {"oneOf": titled}}), json!(codes)),
        (json!({"properties": Value::from_iter((40..140).map(field))}), names),
    ] {
        assert_eq!(objection(&schema, &value, json!({})), "");
    }
}

/// The verdict on content that is given as text.
fn keeps(schema: &str, content: &str) -> bool {
    let constraint = Some(Constraint::Schema(schema.into()));
    parse(Setup { constraint, ..Setup::default() }, content, End::Stop).1.is_ok()
}

#[test]
fn a_deep_tree_is_checked_however_its_kinds_differ() {
    let link = |kind| json!({"$ref": format!("#/$defs/{kind}")});
    let node = json!({"anyOf": Vec::from_iter((0..8).map(link))});
    let (opening, closing) = (r#"{"children": ["#.repeat(450), r#"], "type": [7]}"#.repeat(450));
    for tag in [|it| json!({"const": [it]}), |it| json!({"items": {"minimum": it, "maximum": it}})]
    {
        let kind = |it| json!({"properties": {"children": {"items": node}, "type": tag(it)}});
        let kinds = Value::from_iter((0..8).map(|it| (it.to_string(), kind(it))));
        let schema = json!({"$defs": kinds, "allOf": [node]}).to_string();
        assert!(keeps(&schema, &format!(r#"{opening}{{"type": [0]}}{closing}"#)));
        assert!(!keeps(&schema, &format!(r#"{opening}{{"type": [8]}}{closing}"#)));
    }
    let deepest = "[".repeat(50_000) + &"]".repeat(50_000);
    assert!(keeps(r#"{"type": "array"}"#, &deepest) && !keeps(r#"{"type": "object"}"#, &deepest));
    assert!(!keeps(r##"{"items": {"$ref": "#"}, "minItems": 1}"##, &deepest));
}

#[test]
fn a_number_is_checked_at_any_size() {
    for (schema, right, wrong) in [
        (r#"{"exclusiveMaximum": 1}"#, "0.9999999999999999", "0.99999999999999999"),
        (r#"{"type": "integer", "minimum": 1e308}"#, "1e999", "-1e999"),
        (r#"{"const": 0.10000000000000001}"#, "1e-1", "0.11"),
        (r#"{"maximum": 100000000000000000000}"#, "1e20", "100000000000000000001"),
        (r#"{"multipleOf": 1001}"#, "1001000000000000000000000", "1001000000000000000000001"),
        (r#"{"multipleOf": 0.5}"#, "1e308", "1e-7"),
        (r#"{"uniqueItems": true}"#, "[1e22, 10000000000000000000001]", "[0, -0.0]"),
    ] {
        assert!(keeps(schema, right) && !keeps(schema, wrong), "{schema}");
    }
}

#[test]
fn a_keyword_means_nothing_in_a_draft_that_lacks_it() {
    let schema = |draft| {
        format!(
            r#"{{"$schema": "http://json-schema.org/{draft}/schema#", "if": true, "then": false}}"#
        )
    };
    assert!(keeps(&schema("draft-04"), "1") && !keeps(&schema("draft-07"), "1"));
}

#[test]
fn a_strict_pattern_takes_any_space_for_a_space() {
    let takes = |pattern, letter: char| {
        objection(&json!({"pattern": pattern}), &json!(letter), json!({})).is_empty()
    };
    for letter in ('\0'..='\u{3001}').chain(['\u{fefe}', '\u{feff}', '\u{ff00}', '🦀']) {
        let is_space = (letter.is_whitespace() && letter != '\u{85}') || letter == '\u{feff}';
        assert_eq!([r"^\s$", r"^[\s]$", r"^[^\S]$"].map(|it| takes(it, letter)), [is_space; 3]);
        assert_eq!([r"^\S$", r"^[^\s]$"].map(|it| takes(it, letter)), [!is_space; 2], "{letter:?}");
    }
    assert!(takes(r"^[\\s]$", 's') && !takes(r"^[\\s]$", ' ') && takes(r"^\[?\s$", '\u{a0}'));
}

#[test]
fn a_strict_pattern_with_a_long_repeat_can_be_checked() {
    for pattern in ["^[a-z]{1,1000}$", "^.{1,1000}$", r"^[\s\S]{1,1000}$"] {
        let why =
            |length| objection(&json!({"pattern": pattern}), &json!("a".repeat(length)), json!({}));
        assert_eq!(why(900), "");
        assert!(why(1001).contains("breaks `pattern`"));
    }
}

/// It lacks `y`, whichever way `x` is read.
#[test]
fn a_loose_call_may_break_a_schema_that_is_behind_a_reference() {
    let own = json!({"properties": {"x": {"type": ["string", "null"]}}, "required": ["y"]});
    let link = json!({"$ref": "#/$defs/own"});
    for mut schema in [json!({"anyOf": [link, {"required": ["z"]}]}), link] {
        schema["$defs"] = json!({"own": own});
        let setup = Setup { tools: Some(tools(QWEN, schema, false)), ..Setup::default() };
        parse(setup, &qwen("null"), End::Stop).1.unwrap();
    }
}

#[test]
fn content_that_breaks_its_constraint_is_an_error_unless_its_limit_cut_it_off() {
    let regex = |it: &str| Constraint::Regex(it.into());
    for (constraint, right, wrong) in [
        (regex(r"[1-9][\^*/+][1-9]"), "1^1", "1.1"),
        (regex("a.|c"), "aé", "a\n"),
        (regex(r"1\x20day"), "1 day", "1 days"),
        (regex(r"[+-\d]\<"), "-<", ".<"),
        (regex(r"[a&&[~~][--/]"), "[.", "b."),
        (regex(r"[^]\W\D"), "\né٣", "aaa"),
        (Constraint::Choice(["a".into(), "bc".into()].into()), "bc", "b"),
        (Constraint::Schema(r#"{"maximum": 1}"#.into()), " 1\n", "2"),
        (Constraint::Schema("{}".into()), "[1e999]", "[1"),
    ] {
        let setup = || Setup { constraint: Some(constraint.clone()), ..Setup::default() };
        assert_eq!(read(setup(), right), right);
        assert_eq!(read(setup(), wrong), format!("{wrong}!"));
        assert!(parse(setup(), right, End::StopString("x")).1.is_ok());
        assert!(parse(setup(), wrong, End::StopString("x")).1.is_err());
        assert!(parse(setup(), wrong, End::Length).1.is_ok());
    }
}

#[test]
fn a_call_takes_the_place_of_constrained_content_and_excuses_none() {
    let setup = Setup { constraint: Some(Constraint::Regex("a".into())), ..calling("hermes") };
    assert_eq!(read(setup.clone(), &hermes("{}")), "[w {}]");
    assert_eq!(read(setup, &(hermes("{}") + "b")), "[w {}]b!");
}

#[test]
fn a_strict_call_is_not_trusted_to_keep_its_format() {
    let tools = tools("hermes", json!({"properties": {"x": {"format": "date"}}}), true);
    let setup = reasoning(BeginsIn::Reasoning, Setup { tools: Some(tools), ..Setup::default() });
    for (value, end) in [("today", '!'), ("2024-02-29", ']')] {
        let call = hermes(&json!({"x": value}).to_string());
        assert!(read(setup.clone(), &format!("Hm{call}")).ends_with(end));
        assert!(read(setup.clone(), &format!("Hm</think>{call}")).ends_with(end));
    }
}

#[test]
fn a_format_beside_a_pattern_is_checked_between_tags() {
    let schema = json!({"properties": {"p": {"pattern": "a"}, "x": {"format": "date"}}});
    let setup = Setup { tools: Some(tools(QWEN, schema, true)), ..Setup::default() };
    assert!(read(setup.clone(), &qwen("today")).ends_with('!'));
    assert!(read(setup, &qwen("2024-02-29")).ends_with(']'));
}

#[test]
fn thousands_of_values_with_a_format_are_not_too_costly_to_check() {
    for (format, value) in [
        ("date", "2024-02-29"),
        ("date-time", "2024-02-29T01:02:03.456+01:00"),
        ("duration", "P1D"),
        ("email", "a.b@c.example"),
        ("hostname", "a"),
        ("uuid", "123e4567-e89b-12d3-a456-426614174000"),
        ("uri", "https://user@a.example/b%20c/d/e?f=g#h"),
        ("uri-reference", "a"),
        ("uri-template", "/a/{b}{?c,d*}"),
    ] {
        let schema = json!({"items": {"type": "string", "format": format}});
        assert_eq!(objection(&schema, &json!(vec![value; 5000]), json!({})), "", "{format}");
    }
}

#[test]
fn a_rule_that_cannot_be_read_breaks_no_call_of_a_tool_that_is_not_strict() {
    let unread = json!({"type": "string", "pattern": "^(?!-)"});
    let optional = json!({"type": ["string", "null"]});
    let with = |x: &Value, y: &Value| json!({"properties": {"x": x, "y": y}});
    let (integer, elsewhere) = (json!({"type": "integer"}), json!({"type": "string", "$ref": "a"}));
    for schema in [
        with(&unread, &optional),
        with(&elsewhere, &optional),
        json!({"anyOf": [with(&unread, &json!({"type": "null"})), with(&integer, &integer)]}),
        json!({"patternProperties": {"^(?!-)": optional}, "additionalProperties": optional}),
    ] {
        let setup = Setup { tools: Some(tools(QWEN, schema.clone(), false)), ..Setup::default() };
        let call = qwen("a\n</parameter>\n<parameter=y>\nnull");
        assert_eq!(read(setup, &call), r#"[w {"x": "a", "y": null}]"#, "{schema}");
    }
}

#[test]
fn a_rule_that_cannot_be_read_is_not_refused_in_a_tool_that_cannot_be_called() {
    let mut tools = tools(QWEN, json!({"properties": {"x": {"pattern": "(?=a)"}}}), true);
    tools.offered.insert("v".into(), vec![Tool::new(None, true)]);
    let naming = |name: &str| Tools { choice: Choice::Named(name.into()), ..tools.clone() };
    assert!(naming("v").survey().is_ok() && naming("w").survey().is_err());
}

#[test]
fn a_rule_that_cannot_be_read_is_refused_and_never_passes() {
    for (rule, value) in [
        (json!({"pattern": "(?=a)a"}), json!("a")),
        (json!({"not": {"patternProperties": {r"(a)\1": false}}}), json!({"aa": 1})),
        (json!({"items": {"$ref": "file:///a.json"}}), json!([1])),
        (json!({"if": true, "then": {"$dynamicRef": "#a"}}), json!(1)),
        (json!({"not": {"$ref": "#/properties/x"}}), json!(1)),
        (json!({"pattern": r"\p{L}?".repeat(2000)}), json!("a")),
    ] {
        assert_ne!(objection(&rule, &value, json!({})), "", "{rule}");
        let schema = json!({"properties": {"x": rule}});
        assert!(Constraint::Schema(schema.to_string().into()).survey().is_err(), "{rule}");
        assert!(tools(QWEN, schema.clone(), true).survey().is_err());
        assert!(tools(QWEN, schema, false).survey().is_ok());
    }
    let unread = json!({"pattern": "(?=a)"});
    let schema =
        json!({"$defs": {"unused": unread}, "then": unread, "type": "null", "items": unread});
    assert!(tools(QWEN, schema, true).survey().is_ok());
    let schema = json!({"if": {"required": ["rare"]}, "then": {"allOf": [{"$ref": "#/then"}]}});
    assert!(tools(QWEN, schema, true).survey().is_ok());
}

#[test]
fn a_strict_argument_is_read_with_a_type_that_its_schema_allows() {
    let rule = |kind: &str, x| json!({"if": {"properties": {"kind": {"const": kind}}}, "then": {"properties": {"x": x}}});
    let conditional = [rule("a", json!({"type": "array"})), rule("b", json!({"type": "object"}))];
    for (schema, text, json) in [
        (json!({"enum": [{"kind": "a", "x": 2}]}), "2", "2"),
        (json!({"properties": {"x": {"additionalProperties": true}}}), "hi", r#""hi""#),
        (json!({"properties": {"x": {"propertyNames": {}}}}), "{}", "{}"),
        (json!({"allOf": conditional}), "[1]", "[1]"),
    ] {
        let call =
            qwen(text).replace("<parameter=x>", "<parameter=kind>a</parameter><parameter=x>");
        let setup = Setup { tools: Some(tools(QWEN, schema, true)), ..Setup::default() };
        assert_eq!(read(setup, &call), format!(r#"[w {{"kind": "a", "x": {json}}}]"#));
    }
}

#[test]
fn a_call_that_is_required_is_of_a_tool_that_is_offered() {
    let tools = Some(Tools { choice: Choice::Required, ..tools("hermes", json!({}), false) });
    let other = hermes("{}").replace("\"w\"", "\"v\"");
    let read = read(Setup { tools, ..Setup::default() }, &(hermes("{}") + &other));
    assert_eq!(read, format!("[w {{}}]{other}"));
}

#[test]
fn content_in_the_token_that_ends_the_reasoning_has_escaped_its_grammar() {
    let setup =
        Setup { constraint: Some(Constraint::Grammar), has_grammar: true, ..Setup::default() };
    let mut setup = reasoning(BeginsIn::Reasoning, setup);
    setup.reasoning.iter_mut().for_each(|it| it.ends_at_token = false);
    for (last, is_held) in [(">", true), (">\n", true), (">.", false)] {
        let mut parser = Parser::new(setup.clone());
        let mut tokens = ["a", "</think", last, "yes"].into_iter();
        assert_eq!(tokens.all(|it| parser.push(it, &mut Vec::new()).is_ok()), is_held);
    }
}

#[test]
fn content_is_checked_for_its_formats() {
    let constraint = Some(Constraint::Schema(r#"{"format": "date"}"#.into()));
    let setup = Setup { constraint, ..Setup::default() };
    assert!(parse(setup.clone(), r#""2027-02-28""#, End::Stop).1.is_ok());
    assert!(parse(setup, r#""2027-02-31""#, End::Stop).1.is_err());
}

#[test]
fn text_that_stop_cuts_is_served_only_if_it_is_known_to_keep_to_its_constraint() {
    for constraint in [Constraint::Grammar, Constraint::Regex(r"[^.]{1,5000}\.".into())] {
        let setup = Setup { constraint: Some(constraint), ..Setup::default() };
        assert!(parse(setup.clone(), "yes please.", End::Stop).1.is_ok());
        assert!(parse(setup.clone(), "yes", End::Length).1.is_ok());
        assert!(parse(setup, "yes", End::StopString(" pl")).1.is_err());
    }
}

fn awaiting_a_grammar(choice: Choice, is_strict: bool) -> Setup {
    let tools = Some(Tools { choice, ..tools("hermes", json!({}), is_strict) });
    reasoning(BeginsIn::Reasoning, Setup { tools, has_grammar: true, ..Setup::default() })
}

#[test]
fn only_a_checked_call_takes_the_place_of_a_clients_grammar_that_never_began() {
    let call = hermes("{}");
    for (is_strict, text, shown) in [
        (true, format!("a{call}\n"), "(a)[w {}]"),
        (true, format!("a{call}b"), "(a)!"),
        (true, format!(" {call}b"), "[w {}]b!"),
        (false, format!("a{call}"), "(a)!"),
        (false, format!("a</think>{call}b"), "(a)[w {}]b"),
    ] {
        assert_eq!(read(awaiting_a_grammar(Choice::Auto, is_strict), &text), shown, "{text}");
    }
}

#[test]
fn a_call_that_its_grammar_never_held_is_of_an_offered_tool() {
    let text = format!("a{}", hermes("{}").replace("\"w\"", "\"zz\""));
    assert_eq!(read(awaiting_a_grammar(Choice::Auto, true), &text), "(a)!");
    let as_content = text.replacen('a', "(a)", 1);
    assert_eq!(read(awaiting_a_grammar(Choice::Required, true), &text), as_content + "!");
    let free = Setup { has_grammar: false, ..awaiting_a_grammar(Choice::Auto, true) };
    assert_eq!(read(free, &text), "(a)[zz {}]");
}

#[test]
fn an_answer_that_ends_before_its_grammar_begins_is_an_error() {
    let unchecked = Setup { tools: None, ..awaiting_a_grammar(Choice::Auto, false) };
    let may_be_empty =
        Setup { constraint: Some(Constraint::Regex("a*".into())), ..unchecked.clone() };
    assert_eq!(read(may_be_empty, "a"), "(a)!");
    assert_eq!(read(unchecked.clone(), "a"), "(a)!");
    assert!(parse(unchecked.clone(), "a", End::StopString("x")).1.is_ok());
    assert!(parse(unchecked, "a", End::Length).1.is_ok());
}

#[test]
fn an_answer_that_only_begins_the_tag_of_its_reasoning_is_in_its_reasoning() {
    let format = ReasoningFormat::named("gemma4").unwrap();
    for (thought, shown) in
        [("thought Hm", "(<|channel>thought Hm)yes"), ("thought\nHm", "(Hm)yes")]
    {
        let reasoning =
            Reasoning { format, begins_in: BeginsIn::TagOrGrammar, ends_at_token: true };
        let (reasoning, constraint) = (Some(reasoning), Some(Constraint::Grammar));
        let setup = Setup { reasoning, constraint, has_grammar: true, ..Setup::default() };
        let (mut parser, pieces) = (Parser::new(setup), &mut Vec::new());
        parser.push_special("<|channel>", pieces).unwrap();
        parser.push(thought, pieces).unwrap();
        parser.push_reasoning_end(pieces).unwrap();
        parser.push("yes", pieces).unwrap();
        let result = parser.finish(End::Stop, pieces);
        assert_eq!(show(pieces, &result), shown);
    }
}
