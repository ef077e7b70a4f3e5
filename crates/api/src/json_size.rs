//! The memory that a JSON text takes once it is parsed.

/// An empty record has two values by this count, and takes 104 bytes in each of its two copies.
const VALUE_BYTES: usize = 128;

/// Leaves out the contents of strings, which take no more than their text. `json` may be malformed.
pub fn estimate_parsed_json_bytes(json: &[u8]) -> usize {
    let (mut value_count, mut is_in_string, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b'{' | b'[' | b',' if !is_in_string => value_count += 1,
            _ => {}
        }
    }
    value_count * VALUE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_values_but_no_text_of_a_string() {
        let cases = [("", 0), ("[{},{}]", 4), (r#"["{,\"[", "\\", {}]"#, 4), (r#"["\"#, 1)];
        for (json, value_count) in cases {
            assert_eq!(estimate_parsed_json_bytes(json.as_bytes()), value_count * VALUE_BYTES);
        }
    }
}
