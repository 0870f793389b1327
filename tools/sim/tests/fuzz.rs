//! The fuzz targets, briefly, on bytes that are shaped to get past the first checks.

use baton_sim::rig::fuzz;
use proptest::collection::vec;
use proptest::prelude::*;

/// In postcard, tags, lengths and most ids are small numbers.
fn mostly_small(length_max: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![4 => 0..3_u8, 4 => 0..12_u8, 1 => any::<u8>(), 1 => Just(255)], 0..length_max)
}

/// A packet's length must be 0 or the page's, which is 8.
fn mostly_zero() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![8 => Just(0), 2 => Just(8), 1 => any::<u8>()], 0..300)
}

fn briefly() -> ProptestConfig {
    ProptestConfig { cases: 2000, failure_persistence: None, ..Default::default() }
}

const EVENT_ID_OR_KEYS: &str = "\\+?[0-9]{0,11}-[0-9a-fA+]{15,17}|[ak #\n\té]{0,20}";
const FIELD: &str = "\"(model|max_tokens|max_completion_tokens|stream|stream_options|n|stop|tools|x)\":\
    (null|true|-?[0-9]{1,21}|1e999|\"baton-fake\"|\\[\\]|\\{\\}),";
const MESSAGE: &str = "\\{\"role\":\"(user|assistant|tool)\",\"content\":\
    (null|\"[a-c \\\\u0]{0,9}\"|\\[\\{\"type\":\"(text|image_url)\",\"text\":\"[ab ]{0,4}\"\\}\\])\\}";

proptest! {
    #![proptest_config(briefly())]

    #[test]
    fn a_chat_body_is_refused_or_fits_the_model(
        fields in vec(FIELD, 0..3),
        messages in vec(MESSAGE, 0..3),
        cut in 0..400_usize,
    ) {
        let body = format!("{{{}\"messages\":[{}]}}", fields.concat(), messages.join(","));
        fuzz::chat_body(&body.as_bytes()[..cut.min(body.len())]);
    }

    #[test]
    fn event_ids_and_key_files_are_read_strictly(text in EVENT_ID_OR_KEYS) {
        fuzz::text(text.as_bytes());
    }

    #[test]
    fn a_frame_is_refused_or_survives_a_round_trip(
        body in mostly_small(120),
        tail in mostly_small(8),
    ) {
        fuzz::frames(&[&(body.len() as u32).to_le_bytes()[..], &body, &tail].concat());
    }

    #[test]
    fn a_message_crosses_a_link_unchanged(bytes in mostly_small(200), offset: usize, change: u8) {
        fuzz::messages(&bytes, offset, change);
    }

    #[test]
    fn a_packet_is_refused_or_survives_a_round_trip(bytes in mostly_zero()) {
        fuzz::packets(&bytes);
    }

    #[test]
    fn no_script_of_faults_and_lies_panics_a_node_or_loses_a_page(script in mostly_small(300)) {
        fuzz::nodes(&script);
    }
}
