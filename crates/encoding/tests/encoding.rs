use std::collections::BTreeMap;

use forklog_encoding::{decode, decode_prefix, deserialize_trailing, encode, wire_format};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const MARKER: &[u8] = &[0xff; 10];

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq)]
struct Topic {
    id: u64,
    #[tag(2)]
    owner: Option<String>,
    #[tag(1)]
    start_offset: i64,
}

#[wire_format]
#[derive(Debug, PartialEq)]
enum Command {
    Create {
        topic: Topic,
        #[tag(300)]
        is_forced: bool,
    } = 7,
    Drop(Vec<Topic>) = 200,
    Tick = 0,
}

#[wire_format(json)]
#[derive(Debug, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Role {
    ReadOnly = 9,
}

#[test]
fn variant_starts_with_its_number() {
    assert_eq!(encode(&Command::Tick), [0]);
    assert_eq!(encode(&Command::Drop(Vec::new())), [200, 1, 0]);
    assert_eq!(decode(&[9]), Ok(Role::ReadOnly));
    let error = decode::<Command>(&[1]).unwrap_err().to_string();
    assert_eq!(error, "invalid value: integer `1`, expected a variant of Command");
}

#[test]
fn default_tagged_fields_take_no_bytes() {
    let command = Command::Create { topic: Topic { id: 5, ..Topic::default() }, is_forced: false };
    assert_eq!(encode(&command), [7, 5]);
    assert_eq!(decode(&[7, 5]), Ok(command));
}

#[test]
fn tagged_fields_come_first_in_the_order_of_their_tags() {
    let topic = Topic { id: 5, owner: Some("a".into()), start_offset: 3 };
    assert_eq!(encode(&topic), [MARKER, &[1, 6], MARKER, &[2, 1, 1, b'a', 5]].concat());
}

#[test]
fn decoder_of_release_0_3_refuses_a_tagged_field() {
    let bytes = encode(&Topic { id: 5, start_offset: 3, owner: None });
    assert!(postcard::from_bytes::<u64>(&bytes).is_err());
    assert!(postcard::from_bytes::<String>(&bytes).is_err());
    assert!(postcard::from_bytes::<Option<u16>>(&bytes).is_err());
}

#[test]
fn unknown_tag_is_an_error() {
    let error = decode::<Topic>(&[MARKER, &[3, 1, 5]].concat()).unwrap_err();
    assert_eq!(error.to_string(), "a field has an unknown tag");
}

#[test]
fn json_has_names_and_optional_fields() {
    let value = (Role::ReadOnly, Topic { id: 5, ..Topic::default() });
    let expected = r#"["read_only",{"start_offset":0,"owner":null,"id":5}]"#;
    assert_eq!(serde_json::to_string(&value).unwrap(), expected);
    assert_eq!(serde_json::from_str(r#"["read_only",{"id":5}]"#).ok(), Some(value));
}

#[test]
fn trailing_field_can_be_absent_but_not_truncated() {
    #[derive(Debug, PartialEq, serde::Deserialize)]
    struct Header(u32, #[serde(deserialize_with = "deserialize_trailing")] Option<u64>);

    assert_eq!(decode(&[1]), Ok(Header(1, None)));
    assert_eq!(decode(&[1, 2]), Ok(Header(1, Some(2))));
    assert!(decode::<Header>(&[1, 0x81]).is_err());
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "both have a field with the tag 1"]
fn tag_of_the_first_field_cannot_be_reused() {
    #[wire_format]
    struct Fork {
        parent: Topic,
        #[tag(1)]
        end_offset: i64,
    }
    let _ = decode::<Fork>(&[5]);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "directly follows a tagged field"]
fn raw_bytes_cannot_follow_a_tagged_field() {
    #[wire_format]
    struct Key {
        digest: [u8; 4],
        #[tag(1)]
        time_ms: i64,
    }
    let _ = decode::<Key>(&[1, 2, 3, 4]);
}

type UntaggedValue =
    (Vec<(u8, i16, u32, i64, u128)>, BTreeMap<String, Option<bool>>, Result<[u8; 3], char>, ());

fn generate_topics() -> impl Strategy<Value = Topic> {
    (prop_oneof![0..300u64, any::<u64>()], any::<Option<String>>(), -1..2i64)
        .prop_map(|(id, owner, start_offset)| Topic { id, owner, start_offset })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..Default::default() })]

    #[test]
    fn postcard_values_are_decoded(value: UntaggedValue) {
        prop_assert_eq!(decode(&postcard::to_stdvec(&value).unwrap()), Ok(value));
    }

    #[test]
    fn nested_tagged_fields_round_trip_before_any_bytes(
        topics in prop::collection::vec(generate_topics(), 1..4),
        is_forced: bool,
    ) {
        let creation = Command::Create { topic: topics[0].clone(), is_forced };
        let commands = [Command::Drop(topics), creation];
        let (bytes, suffix) = (encode(&commands), &[MARKER, &[1, 6]].concat()[..]);
        for length in 0..bytes.len() {
            prop_assert!(decode::<[Command; 2]>(&bytes[..length]).is_err());
        }
        let bytes = [&bytes, suffix].concat();
        prop_assert_eq!(decode_prefix(&bytes), Ok((commands, suffix)));
    }
}
