//! Replaces each key, value and header value in a message with the string to store. The MCP library
//! parses numbers as 64-bit values, so this precedes it.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

/// The MCP library refuses deeper messages too.
const MAX_DEPTH: usize = 128;
/// Stands for any index of an array in a path.
const ELEMENT: &str = "";

/// Returns compact JSON with sorted keys, in which `convert` has replaced each member or element.
/// A number keeps its text.
fn convert_members(json: &str, convert: impl Fn(&str, &str) -> Option<String>) -> Option<String> {
    Some(match json.as_bytes().first()? {
        b'{' => {
            let members: BTreeMap<String, &RawValue> = serde_json::from_str(json).ok()?;
            let members = members.iter().map(|(name, value)| {
                Some(format!("{}:{}", quote_text(name), convert(name, value.get())?))
            });
            format!("{{{}}}", members.collect::<Option<Vec<_>>>()?.join(","))
        }
        b'[' => {
            let mut text = String::new();
            for element in serde_json::from_str::<Vec<&RawValue>>(json).ok()? {
                text += if text.is_empty() { "" } else { "," };
                text += &convert(ELEMENT, element.get())?;
            }
            format!("[{text}]")
        }
        b'"' => quote_text(&serde_json::from_str::<String>(json).ok()?),
        _ => json.into(),
    })
}

fn quote_text(text: &str) -> String {
    serde_json::to_string(text).expect("a string is serializable")
}

fn compact_json(json: &str, depth: usize) -> Option<String> {
    (depth < MAX_DEPTH)
        .then(|| convert_members(json, |_, member| compact_json(member, depth + 1)))?
}

fn quote_contents_at(path: &[&str], json: &str) -> Option<String> {
    let field_path = match path {
        []
        | ["params"]
        | ["params", "arguments", "records" | "edits"]
        | ["params", "arguments", "edits", ELEMENT] => &[],
        ["params", "arguments", "edits", ELEMENT, "record", rest @ ..]
        | ["params", "arguments", "records", ELEMENT, rest @ ..]
        | ["params", "arguments", rest @ ..] => rest,
        _ => return Some(json.into()),
    };
    match field_path {
        [] | ["headers"] => convert_members(json, |name, member| {
            quote_contents_at(&[path, &[name]].concat(), member)
        }),
        // A list as the key of a search is left for `Content` to refuse.
        ["key"] if path[2] == "key" && json.starts_with('[') => Some(json.into()),
        ["key" | "value"] | ["headers", _] if !json.starts_with('"') && json != "null" => {
            let members = serde_json::from_str::<BTreeMap<String, &RawValue>>(json);
            match members.is_ok_and(|members| members.keys().eq(["base64"])) {
                true => Some(json.into()),
                false => Some(quote_text(&compact_json(json, 0)?)),
            }
        }
        _ => Some(json.into()),
    }
}

/// An invalid `message` stays as it is, so that the MCP library reports its error.
pub(super) fn quote_contents(message: &[u8]) -> Vec<u8> {
    let text = str::from_utf8(message.trim_ascii()).ok();
    let quoted = text.and_then(|text| quote_contents_at(&[], text));
    quoted.map_or_else(|| message.into(), String::into_bytes)
}
