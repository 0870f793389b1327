//! Particular texts, each with its one right reading.

mod checks;

use baton_parser::*;
use serde_json::value::to_raw_value;
use serde_json::{Value, json};

const QWEN: &str = "qwen3_coder";
const QWEN_END: &str = "\n</parameter>\n</function>\n</tool_call>";

fn tools(format: &str, parameters: Value, is_strict: bool) -> Tools {
    let tool = Tool::new(Some(to_raw_value(&parameters).unwrap()), is_strict);
    Tools::new(CallFormat::named(format).unwrap(), [("w".into(), vec![tool])].into())
}

fn calling(format: &str) -> Setup {
    Setup { tools: Some(tools(format, json!({}), false)), ..Setup::default() }
}

fn reasoning(begins_in: BeginsIn, setup: Setup) -> Setup {
    let format = ReasoningFormat::named("qwen3").unwrap();
    Setup { reasoning: Some(Reasoning { format, begins_in, ends_at_token: false }), ..setup }
}

/// `(reasoning)`, content, `[name arguments]` with its `]` only if it has ended or `?` if it is broken, and `!` for an error.
fn show(pieces: &[Piece], result: &Result<(), Error>) -> String {
    // A broken call's arguments may be followed by the whole call, which is left out here.
    let whole_call = match pieces.last() {
        Some(Piece::BrokenCall(written)) => format!("\n{written}"),
        _ => String::new(),
    };
    let shown = pieces.iter().map(|piece| match piece {
        Piece::Reasoning(text) => format!("({text})"),
        Piece::Content(text) => text.clone(),
        Piece::Arguments(text) => {
            let text = text.strip_suffix(END_OF_BROKEN).unwrap_or(text);
            text.strip_suffix(&whole_call).unwrap_or(text).into()
        }
        Piece::CallStart { id, name } => format!("[{} ", id.as_ref().unwrap_or(name)),
        Piece::CallEnd => "]".into(),
        Piece::BrokenCall(_) => "?".into(),
    });
    shown.chain(result.is_err().then(|| "!".into())).collect()
}

/// A character at a time.
fn parse(setup: Setup, text: &str, end: End) -> (Vec<Piece>, Result<(), Error>) {
    let (mut parser, mut pieces) = (Parser::new(setup), Vec::new());
    let result = text.split_inclusive(|_| true).try_for_each(|it| parser.push(it, &mut pieces));
    let result = result.and_then(|()| parser.finish(end, &mut pieces));
    (pieces, result)
}

fn read(setup: Setup, text: &str) -> String {
    let (pieces, result) = parse(setup, text, End::Stop);
    show(&pieces, &result)
}

fn hermes(arguments: &str) -> String {
    format!("<tool_call>\n{{\"name\": \"w\", \"arguments\": {arguments}}}\n</tool_call>")
}

fn qwen(value: &str) -> String {
    format!("<tool_call>\n<function=w>\n<parameter=x>\n{value}{QWEN_END}")
}

#[test]
fn a_value_has_the_type_that_its_schema_gives_it() {
    let optional = json!({"anyOf": [{"type": "string"}, {"type": "null"}]});
    let either = json!({"type": ["string", "number", "array"]});
    for (schema, text, json) in [
        (json!({"type": "string"}), "1.10", r#""1.10""#),
        (json!({"type": "string"}), "null", r#""null""#),
        (json!({"type": "number"}), " 1.10 ", "1.10"),
        (json!({"type": "integer"}), "null", "null"),
        (json!({"type": "integer"}), "007", "7"),
        (json!({"type": "integer"}), "+1_000", "1000"),
        (json!({"type": "integer"}), "1,000", "?"),
        (json!({"type": "integer"}), "--1", "?"),
        (json!({"type": "number"}), "-.5", "-0.5"),
        (json!({"type": "number"}), "5.", "5.0"),
        (json!({"type": "boolean"}), "FALSE", "false"),
        (json!({"type": "boolean"}), "1", "true"),
        (json!({"type": ["boolean", "integer"]}), "1", "1"),
        (json!({"type": "boolean"}), "True", "true"),
        (json!({"type": "array"}), "[a]", "?"),
        (json!({"type": "array"}), "[1]Tru", "?"),
        (
            json!({"type": "object"}),
            r#"{'a': [True, None], "it's": '"\'\x00\U0001f980\n'}"#,
            r#"{"a": [true, null], "it's": "\"'\u0000🦀\n"}"#,
        ),
        (json!({"type": "array"}), "[1], \"y\": [2]", "?"),
        (json!({"enum": [1, 2]}), "2", "2"),
        (json!({"enum": [1, "2"]}), "2", r#""2""#),
        (json!({}), "5", r#""5""#),
        (optional.clone(), "null", "null"),
        (optional, "nullable", r#""nullable""#),
        (either.clone(), "1.5", "1.5"),
        (either.clone(), "1.10", r#""1.10""#),
        (either.clone(), "[1]", "[1]"),
        (either, "[a]", r#""[a]""#),
    ] {
        let tools = Some(tools(QWEN, json!({"properties": {"x": schema}}), false));
        let read = read(Setup { tools, ..Setup::default() }, &qwen(text));
        let wanted = if json == "?" { json.into() } else { format!("[w {{\"x\": {json}}}]") };
        assert!(read.ends_with(&wanted), "{schema} {text}: {read}");
    }
}

/// The JSON that a client gets for a call's one value, or `?` if the call is broken.
fn value(format: &str, schema: &Value, call: &str) -> String {
    let definitions = json!({"Partial<Point>": {"type": "object"}});
    let parameters = json!({"properties": {"x": schema}, "$defs": definitions});
    let setup = Setup { tools: Some(tools(format, parameters, false)), ..Setup::default() };
    let read = read(setup, call);
    let json = read.strip_prefix(r#"[w {"x": "#).and_then(|it| it.strip_suffix("}]"));
    assert!(json.is_some() || read.ends_with('?'), "{read}");
    json.unwrap_or("?").into()
}

#[test]
fn a_value_that_could_be_a_string_is_read_as_its_own_template_spells_it() {
    let schema = json!({"type": ["string", "null", "boolean", "number", "array"]});
    for (text, [from_qwen, from_seed, from_glm]) in [
        ("None", ["null", "null", r#""None""#]),
        ("False", ["false", "false", r#""False""#]),
        ("null", ["null"; 3]),
        ("None.", [r#""None.""#; 3]),
        ("['a']", [r#""['a']""#, r#"["a"]"#, r#""['a']""#]),
        ("1e-05", ["1e-05"; 3]),
        ("-1.5e+300", ["-1.5e+300"; 3]),
        ("1e-5", [r#""1e-5""#; 3]),
        ("-0", [r#""-0""#; 3]),
    ] {
        let seed =
            format!("<seed:tool_call><function=w><parameter=x>{text}</parameter></function>");
        let glm = format!("<tool_call>w<arg_key>x</arg_key><arg_value>{text}</arg_value>");
        assert_eq!(value(QWEN, &schema, &qwen(text)), from_qwen);
        assert_eq!(value("seed_oss", &schema, &seed), from_seed);
        assert_eq!(value("glm47", &schema, &(glm + "</tool_call>")), from_glm);
    }
}

#[test]
fn a_value_is_no_string_if_its_schema_lists_other_strings_and_allows_its_type() {
    let schema =
        json!({"anyOf": [{"type": "string", "enum": ["1", "None"]}, {"type": ["number", "null"]}]});
    for (text, json) in
        [("0.50", "0.50"), (" 5", "5"), ("1", r#""1""#), ("None", r#""None""#), ("a", r#""a""#)]
    {
        assert_eq!(value(QWEN, &schema, &qwen(text)), json);
    }
}

#[test]
fn a_type_that_a_schema_gives_in_an_unusual_way_is_found_or_breaks_its_call() {
    for (schema, text, json) in [
        (json!({"$ref": "#/$defs/Partial%3CPoint%3E"}), "{}", "{}"),
        (json!({"$ref": "#/$defs/missing"}), "{}", "?"),
        (json!({"anyOf": [{"$ref": "#anchor"}, {"type": "null"}]}), "{}", "?"),
        (json!({"$ref": "point.json", "type": "object"}), "{}", "{}"),
        (json!({"type": "INTEGER"}), "12", "12"),
        (json!({"type": "double"}), "1.50", "1.50"),
        (json!({"type": ["string", "null"], "enum": ["c", "f"]}), "None", "null"),
        (json!({"anyOf": [{"not": {}}, false, {"type": "number"}]}), "1.50", "1.50"),
        (json!({"type": "list[int]"}), "[1]", "[1]"),
        (json!({"type": "string[]"}), r#"["a"]"#, r#"["a"]"#),
        (json!({"type": "Optional[int]"}), "1", "1"),
        (json!({"type": "Optional[str]"}), "94110", r#""94110""#),
        (json!({"type": "int | str"}), "abc", r#""abc""#),
        (json!({"type": "dict[str, int | str] | None"}), "{}", "{}"),
        (json!({"type": "date"}), "20270108", "?"),
        (json!({"type": "date"}), "2027-01-08", r#""2027-01-08""#),
        (json!({"prefixItems": [{}]}), "[1]", "[1]"),
        (json!({"additionalProperties": {}}), "{}", "{}"),
        (
            json!({"type": ["array", "string"], "anyOf": [{"minItems": 1}, {"minLength": 1}]}),
            "[1]",
            "[1]",
        ),
    ] {
        assert_eq!(value(QWEN, &schema, &qwen(text)), json, "{schema}");
    }
}

#[test]
fn a_type_that_depends_on_another_argument_is_found_or_breaks_its_call() {
    let x = |kind| json!({"properties": {"x": {"type": kind}}});
    let case = |tag, kind| json!({"properties": {"k": {"const": tag}, "x": {"type": kind}}});
    let union = json!({"oneOf": [case("s", "string"), case("n", "number")]});
    for (schema, arguments, shown) in [
        (&union, [("k", "s"), ("x", "94110")], r#"{"k": "s", "x": "94110"}]"#),
        (&union, [("k", "n"), ("x", "1.10")], r#"{"k": "n", "x": 1.10}]"#),
        (&union, [("x", "94110"), ("k", "n")], r#"{"x": 94110, "k": "n"}]"#),
        (&union, [("x", "94110"), ("k", "s")], "?"),
        (&union, [("x", "1.10"), ("k", "n")], "?"),
        (&json!({"if": {}, "then": x("integer")}), [("k", "n"), ("x", "5")], r#""x": 5}]"#),
        (&json!({"dependentSchemas": {"k": x("integer")}}), [("k", "n"), ("x", "5")], ": 5}]"),
        (&json!({"unevaluatedProperties": {"type": "integer"}}), [("k", "1"), ("x", "5")], ": 5}]"),
    ] {
        let tags = arguments
            .map(|it| format!("<arg_key>{}</arg_key><arg_value>{}</arg_value>", it.0, it.1));
        let setup =
            Setup { tools: Some(tools("glm47", schema.clone(), false)), ..Setup::default() };
        let read = read(setup, &format!("<tool_call>w{}</tool_call>", tags.concat()));
        assert!(read.ends_with(shown), "{schema} {read}");
    }
}

#[test]
fn a_tag_that_comes_after_two_misread_values_breaks_its_call() {
    let case = |tag, kind| json!({"properties": {"k": {"const": tag}}, "additionalProperties": {"type": kind}});
    let tools =
        Some(tools(QWEN, json!({"oneOf": [case("s", "string"), case("n", "number")]}), false));
    let call = qwen("1\n</parameter>\n<parameter=y>\n2\n</parameter>\n<parameter=k>\ns");
    assert_eq!(
        read(Setup { tools, ..Setup::default() }, &call),
        r#"[w {"x": 1, "y": 2, "k": "s"?"#
    );
}

#[test]
fn a_tag_that_comes_after_two_misread_values_of_three_breaks_its_call() {
    let case = |tag, kind| {
        let properties = json!({"k": {"const": tag}, "z": {"type": ["string", "number"], "not": {"const": "3"}}});
        json!({"properties": properties, "additionalProperties": {"type": kind}})
    };
    let tools =
        Some(tools(QWEN, json!({"oneOf": [case("s", "string"), case("n", "number")]}), false));
    let call = qwen(&["1", "y>\n2", "z>\n3", "k>\ns"].join("\n</parameter>\n<parameter="));
    assert_eq!(
        read(Setup { tools, ..Setup::default() }, &call),
        r#"[w {"x": 1, "y": 2, "z": 3, "k": "s"?"#
    );
}

#[test]
fn a_guess_before_a_tag_rules_out_no_branch() {
    let case = |tag, kind| json!({"properties": {"k": {"const": tag}, "x": {"type": kind}, "y": {"type": kind}}});
    for (kind, text, tag) in [("integer", "94110", "s"), ("array", "['a']", "other")] {
        let union = json!({"oneOf": [case("s", "string"), case("other", kind)]});
        let setup = Setup { tools: Some(tools(QWEN, union, false)), ..Setup::default() };
        let values = [text, &format!("y>\n{text}"), &format!("k>\n{tag}")];
        let read = read(setup, &qwen(&values.join("\n</parameter>\n<parameter=")));
        assert!(read.ends_with('?'), "{read}");
    }
}

#[test]
fn another_fault_in_a_call_hides_no_misreading_and_makes_none() {
    let case = |tag, kind| json!({"properties": {"k": {"const": tag}, "x": {"type": kind}}});
    let union =
        json!({"oneOf": [case("s", "string"), case("n", "number")], "required": ["absent"]});
    let plain =
        json!({"properties": {"x": {"type": ["string", "number"]}}, "required": ["absent"]});
    for (schema, shown) in [(union, "?"), (plain, "}]")] {
        let setup = Setup { tools: Some(tools(QWEN, schema, false)), ..Setup::default() };
        let read = read(setup, &qwen("94110\n</parameter>\n<parameter=k>\ns"));
        assert!(read.ends_with(shown), "{read}");
    }
}

#[test]
fn a_number_whose_last_digit_python_rounds_to_even_is_a_number() {
    for text in ["170185891034874.12", "-2.9802322387695312e-08"] {
        assert_eq!(value(QWEN, &json!({"type": ["string", "number"]}), &qwen(text)), text);
    }
}

#[test]
fn no_part_of_a_types_name_is_passed_over() {
    for (name, text, shown) in [
        ("list[int] | str | dict[str,int]", "12", r#""12"}]"#),
        ("string[2]", r#"["a", "b"]"#, "?"),
        ("string[]?", r#"["a", "b"]"#, "?"),
    ] {
        let tools = Some(tools(QWEN, json!({"properties": {"x": {"type": name}}}), false));
        let read = read(Setup { tools, ..Setup::default() }, &qwen(text));
        assert!(read.ends_with(shown), "{name}: {read}");
    }
}

#[test]
fn a_stop_string_ends_a_call_only_if_it_is_the_markup_that_follows_one() {
    for (stop, shown) in [("</tool_call>", "}]"), ("\n</tool", "}]"), ("Stop", "?"), ("\n", "?")] {
        let text = qwen("a").replace("\n</tool_call>", "");
        let (pieces, result) = parse(calling(QWEN), &text, End::StopString(stop));
        assert_eq!(show(&pieces, &result), format!(r#"[w {{"x": "a"{shown}"#));
    }
}

#[test]
fn a_value_that_its_tag_calls_json_is_read_as_json() {
    for (schema, text, json) in [
        (json!({}), r#""a\n""#, r#""a\n""#),
        (json!({}), " [1]\n", "[1]"),
        (json!({}), "1.10", "1.10"),
        (json!({}), "'a'", r#""'a'""#),
        (json!({"type": "string"}), r#""a""#, r#""a""#),
        (json!({"type": "string"}), "12", r#""12""#),
    ] {
        let start = r#"<｜DSML｜invoke name="w"><｜DSML｜parameter name="x" string="false">"#;
        let call =
            format!("{start}{text}</｜DSML｜parameter></｜DSML｜invoke></｜DSML｜tool_calls>");
        assert_eq!(value("deepseek_v4", &schema, &call), json, "{schema}");
    }
}

#[test]
fn a_value_may_be_xml_with_the_formats_closing_tags() {
    for value in ["a</parameter >b", "<function><parameter>a</parameter>\n</function>", "</think>"]
    {
        let setup = reasoning(BeginsIn::Reasoning, calling(QWEN));
        let wanted = format!("(hm)[w {{\"x\": {}}}]", json!(value));
        assert_eq!(read(setup, &format!("hm</think>{}", qwen(value))), wanted);
    }
}

#[test]
fn a_call_whose_value_quotes_its_whole_ending_is_never_ended() {
    assert_eq!(read(calling(QWEN), &qwen(&format!("a{QWEN_END}b"))), r#"[w {"x": "a"?"#);
    let glm = "<tool_call>w<arg_key>x</arg_key><arg_value>a</arg_value></tool_call>";
    assert_eq!(
        read(calling("glm47"), &format!("{glm}b</arg_value></tool_call>")),
        r#"[w {"x": "a"?"#
    );
    let (pieces, result) = parse(calling("glm47"), &format!("{glm}</arg_"), End::Length);
    assert_eq!(show(&pieces, &result), r#"[w {"x": "a"</arg_"#);
}

#[test]
fn a_name_that_its_tag_would_cut_breaks_its_call() {
    let tools = Some(tools(QWEN, json!({"properties": {"x>y": {}}}), false));
    assert_eq!(
        read(Setup { tools, ..Setup::default() }, &qwen("a").replace("=x", "=x>y")),
        "[w {?"
    );
}

#[test]
fn text_and_arguments_come_as_they_are_written() {
    let code = "if a < b {";
    for (format, text, shown) in [
        ("hermes", "Let me look. <tool_c".into(), "Let me look. ".into()),
        ("hermes", hermes("{}") + " Done", "[w {}] Done".into()),
        ("hermes", hermes(r#"{"x": "a"}"#).replace("</tool_call>", ""), r#"[w {"x": "a""#.into()),
        (QWEN, qwen(code).replace(QWEN_END, ""), format!(r#"[w {{"x": "{code}"#)),
    ] {
        let (mut parser, mut pieces) = (Parser::new(calling(format)), Vec::new());
        let result = parser.push(&text, &mut pieces);
        assert_eq!(show(&pieces, &result), shown);
    }
}

#[test]
fn what_is_not_quite_a_call_comes_as_it_was_written() {
    let kimi = |id: &str| {
        let call =
            format!("<|tool_call_begin|>{id}<|tool_call_argument_begin|>{{}}<|tool_call_end|>");
        format!("<|tool_calls_section_begin|>{call}<|tool_calls_section_end|>")
    };
    for (format, text, shown) in [
        ("hermes", "Use <tool_call> and </tool_call>.".into(), "Use <tool_call> and </tool_call>."),
        ("hermes", hermes("{}").replace("\n</tool_call>", ""), "[w {}]"),
        ("hermes", hermes(r#"{"x": NaN}"#), r#"[w {"x": NaN}?"#),
        ("hermes", hermes(r#"{"x": "echo "a""}"#), r#"[w {"x": "echo "a""}?"#),
        ("hermes", hermes(r#"{"x": "a"}}"#), r#"[w {"x": "a"}}?"#),
        ("hermes", hermes(r#"{"x": {}"#), "[w {\"x\": {}}\n</tool_call>?"),
        ("hermes", hermes(r#"{"x": "a}"#), "[w {\"x\": \"a}}\n</tool_call>?"),
        ("hermes", hermes(r#""{}""#), r#"[w "{}"?"#),
        ("hermes", hermes(r#"{"a": 1, "\u0061": 2}"#), r#"[w {"a": 1, "\u0061": 2}?"#),
        ("hermes", hermes(r#"{}, "note": 1"#), r#"[w {}, "note": 1?"#),
        (
            "hermes",
            "<tool_call>{'name': 'w'}</tool_call>".into(),
            "<tool_call>{'name': 'w'}</tool_call>",
        ),
        ("glm47", "Use <tool_call> for that.".into(), "Use <tool_call> for that."),
        ("mistral", "[TOOL_CALLS]w[ARGS]x=1".into(), "[w x=1?"),
        ("llama3_json", r#"{"name": "Ann", "age": 7}"#.into(), r#"{"name": "Ann", "age": 7}"#),
        ("llama3_json", r#"{"name": "w", "parameters": {}}; so"#.into(), "[w {}]; so"),
        ("pythonic", "Try [w(x=1)]".into(), "Try [w(x=1)]"),
        ("pythonic", "[str(x) for x in y]".into(), "[str(x) for x in y]"),
        ("gemma4", "<|tool_call>call:w{x:1,000,y:2}<tool_call|>".into(), r#"[w {"x": 1,?"#),
        ("pythonic", "[w(x=y)]".into(), r#"[w {"x": ?"#),
        (
            "gemma4",
            "<|tool_call>call:w{x:<|\"|>a}<tool_call|>".into(),
            r#"[w {"x": "a}<tool_call|>?"#,
        ),
        ("hermes", hermes("{}").replace("\"w\"", "\"files.get-all\""), "[files.get-all {}]"),
        ("hermes", hermes("{}").replace("\"w\"", "\"a, b\""), &hermes("{}").replace('w', "a, b")),
        ("hermes", r#"<tool_call>{"id": "7", "name": "w"}</tool_call>"#.into(), "[7 {}]"),
        ("kimi_k2", kimi("functions.w:3"), "[functions.w:3 {}]"),
        ("kimi_k2", kimi("call_5f0c"), &kimi("call_5f0c")),
        (
            "kimi_k2",
            kimi("w:0") + "<|tool_calls_section_begin|>",
            "[w:0 {}]<|tool_calls_section_begin|>",
        ),
        (QWEN, qwen("a").replace("<tool_call>", ""), r#"[w {"x": "a"}]"#),
        (
            QWEN,
            qwen("a").replace("</parameter>", ""),
            r#"[w {"x": "a\n\n</function>\n</tool_call>?"#,
        ),
        (QWEN, "Write <function=w></function>".into(), "Write [w {?"),
    ] {
        assert_eq!(read(calling(format), &text), shown, "{text}");
    }
}

#[test]
fn no_client_can_parse_the_arguments_of_a_broken_call() {
    let twice = r#"{"x": "ls", "x": "rm a"}"#;
    let header = "<|channel|>commentary to=functions.w<|message|>";
    for (format, text, own) in [
        ("hermes", hermes(twice), twice),
        ("hermes", hermes(r#""ls""#), r#""ls""#),
        ("hermes", hermes(r#"{"x": NaN}"#), r#"{"x": NaN}"#),
        ("hermes", r#"<tool_call>{"name": "w", "arguments": {}"#.into(), "{}"),
        ("mistral", format!("[TOOL_CALLS]w[ARGS]{twice}"), twice),
        ("mistral", "[TOOL_CALLS]w[ARGS]".into(), ""),
        ("openai", twice.into(), twice),
    ] {
        let header = if format == "openai" { header } else { "" };
        let reasoning = ReasoningFormat::named("openai_gptoss")
            .filter(|_| !header.is_empty())
            .map(|format| Reasoning { format, begins_in: BeginsIn::Either, ends_at_token: false });
        let (mut parser, mut pieces) =
            (Parser::new(Setup { reasoning, ..calling(format) }), vec![]);
        if let Some(start) = header.strip_suffix("<|message|>") {
            parser.push(start, &mut pieces).unwrap();
            parser.push_special("<|message|>", &mut pieces).unwrap();
        }
        parser.push(&text, &mut pieces).unwrap();
        parser.finish(End::Stop, &mut pieces).unwrap();
        let written = format!("{header}{text}");
        let arguments = Piece::Arguments(format!("{own}{END_OF_BROKEN}"));
        assert_eq!(pieces[1..], [arguments, Piece::BrokenCall(written)]);
    }
}

#[test]
fn a_list_of_elements_loses_no_name_that_tells_its_items_apart() {
    for (items, json) in
        [("<a>1</a><a>2</a>", "[1, 2]"), ("<a>1</a><b>2</b>", "?"), ("<item>1</item><b>2</b>", "?")]
    {
        let call = format!(r#"<tool_call><invoke name="w"><x>{items}</x></invoke></tool_call>"#);
        let schema = json!({"type": "array", "items": {"type": "integer"}});
        assert_eq!(value("minimax_m3", &schema, &call.replace('<', "]<]minimax[>[<")), json);
    }
}

#[test]
fn a_literal_is_read_as_python_reads_it() {
    for (literal, json) in [
        ("'a', ", r#""a""#),
        ("[1, {'a': ',]',},\n]", r#"[1, {"a": ",]"}]"#),
        ("[,]", "?"),
        ("[1,,]", "?"),
        ("\"\"\"a\n\"b\" '''\\\"\"\"\"", r#""a\n\"b\" '''\"""#),
        ("'''it's\\n'''", r#""it's\n""#),
        ("['', \"\", '''''']", r#"["", "", ""]"#),
        ("'a\nb'", "?"),
        (r"'\d+\.\\d\n'", r#""\\d+\\.\\d\n""#),
        ("((1, 'a)'), (), (2,), [3])", r#"[[1, "a)"], [], [2], [3]]"#),
        ("(1)", "1"),
        ("([1, 2])", "[1, 2]"),
        ("(('a' 'b'))", r#""ab""#),
        ("(1, 2]", "?"),
        ("[1, 2)", "?"),
        ("[.5, -.5, 1.5]", "[0.5, -0.5, 1.5]"),
        ("[5., 1_0.e1, 05.50, 00, +1, - 1, --1, -(2)]", "[5.0, 10.0e1, 5.50, 0, 1, -1, 1, -2]"),
        ("[0xfF, 0o17, 0b_11, 0x0]", "[255, 15, 3, 0]"),
        (&format!("0x1{}", "0".repeat(32)), "340282366920938463463374607431768211456"),
        ("010", "?"),
        ("1__0", "?"),
        ("1j", "?"),
        ("1 + 2", "?"),
        ("-True", "?"),
        ("-'a'", "?"),
        ("{1: 2, 1.50: {}, None: true}", r#"{"1": 2, "1.5": {}, "null": true}"#),
        ("{'a', 'b',}", r#"["a", "b"]"#),
        ("{1: 2, '1': 3}", "?"),
        ("{1: 2, 3}", "?"),
        ("{1, 2: 3}", "?"),
        ("{1:}", "?"),
        ("{(1,): 2}", "?"),
        ("'a' \"b\" # and\n '''c''' \\\n 'd'", r#""abcd""#),
        ("['a' 'b', 'c']", r#"["ab", "c"]"#),
        (r"'\101\0\a\v\x41\U0001f980\N{bullet}\8'", r#""A\u0000\u0007\u000bA🦀•\\8""#),
        ("'a\\\nb\tc'", r#""ab\tc""#),
        (r"R'\n\'\\' u'a' f'{{b}}'", r#""\\n\\'\\\\a{b}""#),
        ("f'{a}'", "?"),
        ("b'a'", "?"),
        (r"'\x4'", "?"),
        ("'rm '-r' a'", "?"),
    ] {
        assert_eq!(value("pythonic", &json!({}), &format!("[w(x={literal})]")), json, "{literal}");
    }
}

#[test]
fn gemmas_value_with_no_quotes_is_read_unless_its_end_or_its_type_is_in_doubt() {
    for (kind, text, json) in [
        ("any", "[1,],", "[1]"),
        ("string", "São Paulo ", r#""São Paulo""#),
        ("string", "007", r#""007""#),
        ("array", "[it's, None]", r#"["it's",null]"#),
        ("number", "5.", "5.0"),
        ("boolean", "TRUE", "true"),
        ("number", "five", "?"),
        ("array", "[1,000]", "?"),
        ("string", "a, b", "?"),
        ("string", "a{b}", "?"),
        ("string", "a<|\"|>b<|\"|>", "?"),
    ] {
        let call = format!("<|tool_call>call:w{{x:{text}}}<tool_call|>");
        assert_eq!(value("gemma4", &json!({"type": kind}), &call), json, "{text}");
    }
}

#[test]
fn a_call_that_the_request_forbids_is_content() {
    let (call, named) = (hermes("{}"), |name: &str| Choice::Named(name.into()));
    let list = r#"[{"name": "w", "parameters": {"x": 1}}, {"parameters": {}, "name": "w"}]"#;
    let own = CallFormat::named("hermes").unwrap();
    for (format, choice, allows_parallel_calls, text, shown) in [
        (own, Choice::Required, true, "Hi", "Hi!"),
        (own, named("v"), true, &call, &format!("{call}!")),
        (own, named("w"), true, &call, "[w {}]"),
        (own, Choice::Auto, false, &call.repeat(2), &format!("[w {{}}]{call}")),
        (&CallFormat::JSON_LIST, Choice::Required, true, list, r#"[w {"x": 1}][w {}]"#),
        (&CallFormat::JSON_ARGUMENTS, named("w"), true, r#" {"x": "}"}"#, r#"[w {"x": "}"}]"#),
    ] {
        let tools =
            Tools { format, choice, allows_parallel_calls, ..tools("hermes", json!({}), false) };
        assert_eq!(read(Setup { tools: Some(tools), ..Setup::default() }, text), shown);
    }
}

#[test]
fn a_forced_call_that_no_grammar_held_must_have_been_made() {
    let call = hermes("{}");
    for (choice, text, is_error) in [
        (Choice::Required, "Hi", true),
        (Choice::Named("v".into()), &call, true),
        (Choice::Named("w".into()), &call, false),
        (Choice::Auto, "Hi", false),
    ] {
        let tools = Some(Tools { choice, ..tools("hermes", json!({}), false) });
        let shown = read(Setup { tools, is_free: true, ..Setup::default() }, text);
        assert_eq!(shown.ends_with('!'), is_error, "{shown}");
    }
}

#[test]
fn reasoning_ends_at_the_first_tag_that_ends_it() {
    let call = hermes("{}");
    for (begins_in, text, shown) in [
        (BeginsIn::Reasoning, "a</think>b".into(), "(a)b".into()),
        (BeginsIn::Reasoning, "<think>a<think>b".into(), "(a<think>b)".into()),
        (BeginsIn::Reasoning, "a</think>b</think>c".into(), "(a)b</think>c".into()),
        (BeginsIn::Reasoning, format!("a{call}b</think>c"), format!("(a{call}b)c")),
        (BeginsIn::Reasoning, format!("a{call}"), "(a)[w {}]".into()),
        (BeginsIn::OpenReasoning, format!("{call}b</think>c"), format!("({call}b)c")),
        (BeginsIn::Body, "a</think>b".into(), "a</think>b".into()),
        (BeginsIn::Body, "\n<think>a</think>b".into(), "(a)b".into()),
        (BeginsIn::Either, "a</think>b".into(), "(a)b".into()),
        (BeginsIn::Either, "a".into(), "a".into()),
    ] {
        assert_eq!(read(reasoning(begins_in, calling("hermes")), &text), shown);
    }
    let unended = format!("a{}", hermes(r#"{"x": "</think>"}"#));
    let shown = format!("({})", unended.replace("</think>", ")")).replace(">)", ">");
    assert_eq!(read(reasoning(BeginsIn::Reasoning, calling("hermes")), &unended), shown);
}

#[test]
fn a_start_tag_that_nothing_ends_is_content_if_thinking_is_off() {
    for end in [End::Stop, End::StopString("b"), End::Length] {
        let (pieces, result) = parse(reasoning(BeginsIn::Body, calling(QWEN)), " <think>a", end);
        assert_eq!(show(&pieces, &result), " <think>a");
    }
}

#[test]
fn hidden_reasoning_that_is_cut_off_is_no_content() {
    let setup = reasoning(BeginsIn::Body, Setup { is_reasoning_secret: true, ..Setup::default() });
    for end in [End::StopString("b"), End::Length] {
        let (pieces, result) = parse(setup.clone(), "<think>a", end);
        assert_eq!(show(&pieces, &result), "(a)");
    }
}

#[test]
fn hidden_reasoning_with_no_tag_that_is_cut_off_is_no_content() {
    let setup = Setup { is_reasoning_secret: true, ..Setup::default() };
    let setup = reasoning(BeginsIn::Either, setup);
    for (end, shown) in [
        (End::Length, "(Hmm)"),
        (End::StopString("b"), "(Hmm)"),
        (End::StopToken("b"), "(Hmm)"),
        (End::Stop, "Hmm"),
    ] {
        let (pieces, result) = parse(setup.clone(), "Hmm", end);
        assert_eq!(show(&pieces, &result), shown);
    }
}

#[test]
fn reasoning_that_is_cut_off_stays_reasoning_whatever_it_has_drafted() {
    for draft in [hermes("{}"), hermes("{"), "<tool_call>{...}</tool_call>".into()] {
        for end in [End::StopString("b"), End::StopToken("b"), End::Length] {
            let text = format!("a{draft} so");
            let (pieces, result) =
                parse(reasoning(BeginsIn::Reasoning, calling("hermes")), &text, end);
            assert_eq!(show(&pieces, &result), format!("({text})"));
        }
    }
}

#[test]
fn a_special_token_after_a_call_in_the_reasoning_is_no_content() {
    let mut parser = Parser::new(reasoning(BeginsIn::Reasoning, calling("hermes")));
    let pieces = &mut Vec::new();
    parser.push(&format!("a{}", hermes("{}")), pieces).unwrap();
    parser.push_special("<|im_end|>", pieces).unwrap();
    let result = parser.finish(End::Stop, pieces);
    assert_eq!(show(pieces, &result), "(a)[w {}]");
}

#[test]
fn the_content_is_all_that_a_grammar_held() {
    let setup = || Setup { has_grammar: true, is_exclusive: true, ..calling(QWEN) };
    let setup = || reasoning(BeginsIn::Reasoning, setup());
    let content = " {\"a\": \"</think><function=w></function>\"}\n";
    assert_eq!(read(setup(), &format!("hm</think>{content}")), format!("(hm){content}"));
    assert_eq!(read(setup(), &format!("hm</think>{}", qwen("a"))), r#"(hm)[w {"x": "a"}]"#);
}

#[test]
fn a_tokens_name_does_not_end_reasoning_and_only_a_call_keeps_a_special_one() {
    let mut setup = reasoning(BeginsIn::Reasoning, calling("hermes"));
    setup.reasoning.as_mut().unwrap().ends_at_token = true;
    let (mut parser, pieces) = (Parser::new(setup), &mut Vec::new());
    parser.push("a</think>b", pieces).unwrap();
    parser.push_reasoning_end(pieces).unwrap();
    parser.push_special("<|im_start|>", pieces).unwrap();
    parser.push_special("<tool_call>", pieces).unwrap();
    parser.push(r#"{"name": "w", "arguments": {"x": ""#, pieces).unwrap();
    parser.push_special("<|im_start|>", pieces).unwrap();
    parser.push_reasoning_end(pieces).unwrap();
    parser.push(r#""}}</tool_call>"#, pieces).unwrap();
    let result = parser.push_reasoning_end(pieces);
    assert_eq!(show(pieces, &result), r#"(a</think>b)[w {"x": "<|im_start|></think>"}]</think>"#);
}

/// A parser that read its text again for each character would take hours over these.
#[test]
fn long_runs_of_near_markup_are_read_once() {
    for run in [" ", "\n", "<", "\n</parameter>", "<tool_call>", "1", "\"", "\\"] {
        let run = run.repeat((1 << 20) / run.len());
        let either = json!({"properties": {"x": {"type": ["string", "integer"]}}});
        let setup = Setup { tools: Some(tools(QWEN, either, false)), ..Setup::default() };
        let text = format!("{run}.</think>{run}.{}{run}", qwen(&format!("{run}.")));
        let (pieces, _) = parse(reasoning(BeginsIn::Reasoning, setup), &text, End::Stop);
        assert!(show(&pieces, &Ok(())).len() >= 3 * run.len());
    }
}

#[test]
fn a_format_is_checked_in_a_call_that_no_grammar_held() {
    for (format, right, wrong) in [
        ("date", "2024-01-02", "2024-13-02"),
        ("date", "2000-02-29", "2100-02-29"),
        ("date", "2027-03-31", "2027-04-31"),
        ("time", "23:59:59.5+01:00", "23:59:00"),
        ("time", "00:59:60.5+01:00", "23:59:60.5+01:00"),
        ("date-time", "2016-12-31T23:59:60Z", "2016-12-31T12:00:60Z"),
        ("date-time", "2016-12-31T15:59:60-08:00", "2027-02-31T03:04:05Z"),
        ("hostname", &"a".repeat(63), &"a".repeat(64)),
        ("hostname", &["a"; 127].join("."), &["a"; 128].join(".")),
        ("email", &("a".repeat(64) + "@b"), &("a".repeat(65) + "@b")),
        ("uri", "http://u@[::1]:80/a", "http://a/[b]"),
        ("uri-reference", "./1:b", "1:b"),
        ("date-time", "2024-01-02T03:04:05Z", "2024-01-02 03:04:05Z"),
        ("duration", "P1DT2M", "P1DT"),
        ("email", "a.b+c@x-y.example", "a..b@example"),
        ("hostname", "xn--bcher-kva.example", "a-.example"),
        ("ipv4", "192.0.2.1", "192.0.2.256"),
        ("ipv6", "2001:db8::1", "2001:db8:::1"),
        ("uuid", "123e4567-e89b-12d3-a456-426614174000", "123e4567e89b12d3a456426614174000"),
        ("uri", "https://a.example/b%20c?d=e#f", "/b"),
        ("uri-reference", "../b#c", "b c"),
        ("uri-template", "/a/{b}{?c,d*}{@e}", "/a/{b"),
    ] {
        let schema =
            json!({"properties": {"x": {"anyOf": [{"format": format}, {"type": "null"}]}}});
        let tools = Some(tools("hermes", schema, true));
        let setup = reasoning(BeginsIn::Reasoning, Setup { tools, ..Setup::default() });
        let passes = |value| {
            let text = format!("Hm{}", hermes(&json!({"x": value}).to_string()));
            parse(setup.clone(), &text, End::Stop).1.is_ok()
        };
        assert_eq!([right, wrong].map(passes), [true, false], "{format}");
    }
}

#[test]
fn a_call_in_untagged_text_that_is_cut_off_is_no_content_and_cannot_be_run() {
    let text = format!("Sure.{} And", hermes(r#"{"x": 1}"#));
    for (end, is_strict) in
        [(End::Length, false), (End::Length, true), (End::StopString("b"), false)]
    {
        let tools = Some(tools("hermes", json!({}), is_strict));
        let setup = reasoning(BeginsIn::Either, Setup { tools, ..Setup::default() });
        let (pieces, result) = parse(setup, &text, end);
        assert_eq!(show(&pieces, &result), "Sure.[w {\"x\": 1}}\n</tool_call> And?");
    }
}

/// In each text, `«` is the token `<tool_call>`.
#[test]
fn a_call_whose_opener_is_spelled_though_it_has_a_token_is_only_quoted() {
    for (format, quoted) in [("hermes", hermes(r#"{"x": "a"}"#)), (QWEN, qwen("a"))] {
        let real = quoted.replace("<tool_call>", "«");
        for (begins_in, text, shown) in [
            (BeginsIn::Body, format!("Write {quoted}"), format!("Write {quoted}")),
            (BeginsIn::Body, format!("{quoted}{real}"), format!(r#"{quoted}[w {{"x": "a"}}]"#)),
            (
                BeginsIn::Either,
                format!("So {quoted}{real}"),
                format!(r#"So {quoted}[w {{"x": "a"}}]"#),
            ),
            (
                BeginsIn::Reasoning,
                format!("Hm{real}{real}"),
                format!("(Hm){}", r#"[w {"x": "a"}]"#.repeat(2)),
            ),
        ] {
            let mut setup = reasoning(begins_in, calling(format));
            setup.tools.as_mut().unwrap().opener_tokens = vec!["<tool_call>"];
            let (mut parser, pieces) = (Parser::new(setup), &mut Vec::new());
            for part in text.split_inclusive(|_| true) {
                match part {
                    "«" => parser.push_special("<tool_call>", pieces).unwrap(),
                    _ => parser.push(part, pieces).unwrap(),
                }
            }
            let result = parser.finish(End::Stop, pieces);
            assert_eq!(show(pieces, &result), shown);
        }
    }
}

#[test]
fn a_string_that_spells_an_argument_which_its_schema_forbids_breaks_its_call() {
    let schema = json!({"properties": {"x": {"type": "string"}}, "additionalProperties": false});
    for other in ["b", "1"] {
        let setup = Setup { tools: Some(tools(QWEN, schema.clone(), false)), ..Setup::default() };
        let call = qwen(&format!("a\n</parameter>\n<parameter=y>\n{other}"));
        assert_eq!(read(setup, &call), r#"[w {"x": "a"?"#);
    }
}

#[test]
fn a_text_that_two_answers_share_is_read_as_the_usual_one() {
    assert_eq!(value(QWEN, &json!({"type": ["string", "null"]}), &qwen("null")), "null");
    assert_eq!(read(calling("hermes"), &format!("Write {}", hermes("{}"))), "Write [w {}]");
}

#[test]
fn a_model_that_always_tags_its_reasoning_streams_any_other_text() {
    let format = ReasoningFormat::named("minimax_m3").unwrap();
    for (begins_in, text, shown) in [
        (BeginsIn::Either, "Hi", "Hi"),
        (BeginsIn::Either, "</mm:think>Hi", "Hi"),
        (BeginsIn::Either, "Use </mm:think>", "Use </mm:think>"),
        (BeginsIn::Body, "<mm:think>Hm", "(Hm)"),
        (BeginsIn::OpenReasoning, "Hm</mm:think>Hi", "(Hm)Hi"),
    ] {
        let reasoning = Some(Reasoning { format, begins_in, ends_at_token: false });
        let (mut parser, pieces) =
            (Parser::new(Setup { reasoning, ..Setup::default() }), &mut Vec::new());
        let result = parser.push(text, pieces);
        assert_eq!(show(pieces, &result), shown);
    }
}

#[test]
fn the_arguments_of_each_family_come_as_they_are_written() {
    for (format, text) in [
        ("gemma4", r#"<|tool_call>call:w{x:<|"|>if a"#),
        (
            "kimi_k3",
            r#"<|open|>call tool="w" index="1"<|sep|><|open|>argument key="x" type="string"<|sep|>if a"#,
        ),
        ("llama3_json", r#"{"name": "w", "parameters": {"x": "if a"#),
        ("llama4_pythonic", "[w(x='if a"),
        ("minimax_m3", r#"]<]minimax[>[<invoke name="w">]<]minimax[>[<x>if a"#),
        ("mistral", r#"[TOOL_CALLS]w[ARGS]{"x": "if a"#),
    ] {
        let (mut parser, pieces) = (Parser::new(calling(format)), &mut Vec::new());
        let result = parser.push(text, pieces);
        assert_eq!(show(pieces, &result), r#"[w {"x": "if a"#, "{format}");
    }
}

#[test]
fn a_string_within_pythons_containers_comes_as_it_is_written() {
    let schema = json!({"properties": {"y": {"type": "object"}}});
    for (text, shown) in [
        ("[w(x=[{'a': (1, 'if a", r#"[w {"x": [{"a": [1, "if a"#),
        ("[w(y={'if a", r#"[w {"y": {"if a"#),
        ("[w(y={}, x={1})]", r#"[w {"y": {}, "x": [1]}]"#),
    ] {
        let tools = Some(tools("pythonic", schema.clone(), false));
        let (mut parser, pieces) =
            (Parser::new(Setup { tools, ..Setup::default() }), &mut Vec::new());
        let result = parser.push(text, pieces);
        assert_eq!(show(pieces, &result), shown);
    }
}

#[test]
fn kimi_k3s_names_are_unescaped_and_its_wrappers_are_no_content() {
    let call = r#"<|open|>tools<|sep|><|open|>call tool="w" index="1"<|sep|><|open|>argument key="a&amp;&quot;" type="null"<|sep|>null<|close|>argument<|sep|><|close|>call<|sep|><|close|>tools<|sep|>"#;
    let text = format!("Hi<|close|>response<|sep|>{call}<|close|>message<|sep|>");
    assert_eq!(read(calling("kimi_k3"), &text), r#"Hi[w {"a&\"": null}]"#);
}

#[test]
fn each_message_of_harmony_is_what_its_header_says() {
    let call = "«channel»commentary to=functions.w «constrain»json«message»";
    for (is_strict, text, end, shown) in [
        (false, "«channel»final«message»Use <|end|>«x».".to_owned(), End::Stop, "Use <|end|>."),
        (
            false,
            "«channel»analysis«message»a«end»«start»assistant«channel»fin".into(),
            End::Length,
            "(a)",
        ),
        (
            false,
            "«channel»final«message»a«end»«start»assistant«channel»analysis«message»b".into(),
            End::Stop,
            "a(b)",
        ),
        (false, "Hi«end»«start»user«message»Ho".into(), End::Stop, "Hi<|start|>user<|message|>Ho"),
        (
            false,
            " to=python«channel»analysis«message»print(1)".into(),
            End::Stop,
            "[python print(1)?",
        ),
        (false, format!("{call}{{\"x\": {{}}}}"), End::Stop, r#"[w {"x": {}}]"#),
        (false, format!("{call}{{\"x\": {{}}"), End::Length, r#"[w {"x": {"#),
        (false, format!("{call}{{\"x\": a}}"), End::Stop, r#"[w {"x": a}?"#),
        (true, format!("{call}{{\"y\": 1}}"), End::Stop, r#"[w {"y": 1!"#),
    ] {
        assert_eq!(read_harmony(is_strict, &text, end), shown);
    }
}

#[test]
fn a_stray_header_of_harmony_is_read_by_its_channel_and_its_recipient() {
    let (call, content, reasoning) = ("[w {}]", "{}", "({})");
    for (header, shown) in [
        ("«channel»comment to=functions.w «constrain»json", call),
        ("«channel»commentary to=functions.w «constrain»JSON", call),
        ("«channel»commentary to=functions.w\n«constrain»json", call),
        ("«channel»commentary to=functions.w«channel»commentary json", call),
        ("«channel»commentary functions.w", call),
        ("«channel»commentary to= w", call),
        ("«channel»final to=w", call),
        (" functions.w«channel»analysis code", call),
        ("«channel»final «constrain»JSON", content),
        ("«channel»final to=assistant", content),
        ("«channel»final to=python", content),
        ("«channel»commentary?", content),
        ("assistant«channel»final", content),
        ("«channel»final«message»«end»\n«start»assistant\n«channel»final", content),
        ("«channel»analysis to=assistant", reasoning),
        ("«channel»Analysis", reasoning),
        ("«channel»analysis too=functions.w", "<|channel|>analysis too=functions.w<|message|>{}"),
        ("«channel»final Do not", "<|channel|>final Do not<|message|>{}"),
        ("«channel»commentary to=functions.w please", "please[w {}]"),
        ("«channel»final So it is", "<|channel|>final So it is<|message|>{}"),
    ] {
        assert_eq!(
            read_harmony(false, &format!("{header}«message»{{}}"), End::Stop),
            shown,
            "{header}"
        );
    }
}

/// In `text`, `«a»` is the special token `<|a|>`.
fn read_harmony(is_strict: bool, text: &str, end: End) -> String {
    let format = ReasoningFormat::named("openai_gptoss").unwrap();
    let reasoning = Some(Reasoning { format, begins_in: BeginsIn::Either, ends_at_token: false });
    let tools = Some(tools("openai", json!({"required": ["x"]}), is_strict));
    let (mut parser, pieces) =
        (Parser::new(Setup { reasoning, tools, ..Setup::default() }), &mut Vec::new());
    for (index, part) in text.split(['«', '»']).enumerate() {
        match index % 2 {
            0 => parser.push(part, pieces).unwrap(),
            _ => parser.push_special(&format!("<|{part}|>"), pieces).unwrap(),
        }
    }
    let result = parser.finish(end, pieces);
    show(pieces, &result)
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "too costly")]
    fn hundreds_of_values_are_checked_against_hundreds_of_rules_each() {
        let bounds = Vec::from_iter((0..500).map(|it| json!({"minimum": -it})));
        let schema = json!({"items": {"allOf": bounds}}).to_string();
        let setup =
            Setup { constraint: Some(Constraint::Schema(schema.into())), ..Setup::default() };
        parse(setup, &json!(vec![1; 500]).to_string(), End::Stop).1.unwrap();
    }

    /// It stands for a structural tag that allows free text beside calls.
    #[test]
    #[should_panic(expected = "nobody can judge it")]
    fn text_that_stop_cuts_after_a_call_is_served_if_its_grammar_may_end_there() {
        let (constraint, tools) =
            (Some(Constraint::Grammar), Some(tools("hermes", json!({}), true)));
        let setup = Setup { constraint, tools, has_grammar: true, ..Setup::default() };
        let parsed = parse(setup, &format!("{}So", hermes("{}")), End::StopString("\n")).1;
        assert!(parsed.err().is_none_or(|it| it.unless_allowed.is_some()), "nobody can judge it");
    }

    #[test]
    #[should_panic(expected = "Unicode's classes")]
    fn a_schema_may_have_dozens_of_unicode_classes_that_ignore_case() {
        let field = |it| (format!("f{it}"), json!({"pattern": format!(r"(?i)^{it}\p{{L}}$")}));
        let schema = json!({"properties": Value::from_iter((0..33).map(field))});
        Constraint::Schema(schema.to_string().into()).survey().unwrap();
    }

    #[test]
    #[should_panic(expected = "lookaround")]
    fn a_rule_that_no_answer_could_reach_is_not_refused() {
        let schema = json!({"enum": [1, 2], "pattern": "(?=a)"});
        Constraint::Schema(schema.to_string().into()).survey().unwrap();
    }

    /// The template writes null with the same tokens.
    #[test]
    #[should_panic(expected = "it was misread")]
    fn a_string_that_spells_another_allowed_type_stays_a_string() {
        let read = value(QWEN, &json!({"type": ["string", "null"]}), &qwen("null"));
        assert_eq!(read, r#""null""#, "it was misread");
    }

    /// Text and then a real call have the same tokens.
    #[test]
    #[should_panic(expected = "it was misread")]
    fn a_whole_call_that_content_quotes_with_its_own_tokens_stays_content() {
        let text = format!("Write {}", hermes("{}"));
        assert_eq!(read(calling("hermes"), &text), text, "it was misread");
    }

    /// A call with both arguments has the same tokens.
    #[test]
    #[should_panic(expected = "it was misread")]
    fn a_string_that_spells_an_allowed_argument_stays_one_string() {
        let text = "a\n</parameter>\n<parameter=y>\nb";
        let wanted = format!(r#"[w {{"x": {}}}]"#, json!(text));
        assert_eq!(read(calling(QWEN), &qwen(text)), wanted, "it was misread");
    }

    /// Content that quotes the tag has the same tokens.
    #[test]
    #[should_panic(expected = "it was misread")]
    fn reasoning_that_quotes_its_end_with_that_token_goes_on() {
        let setup = reasoning(BeginsIn::Reasoning, Setup::default());
        assert_eq!(
            read(setup, "At </think> it ends.</think>So"),
            "(At </think> it ends.)So",
            "it was misread"
        );
    }
}
