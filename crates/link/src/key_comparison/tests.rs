use futures::FutureExt;

use super::*;

/// Each character is the record at its offset: a key's value, its tombstone in upper case, or `.` for a
/// hole. `_` is below the start. Each restart takes the next of `versions`, until the last.
struct TextReader {
    versions: Vec<&'static str>,
    restart_count: usize,
}

impl TextReader {
    fn get_text(&self) -> &'static str {
        self.versions[self.restart_count.min(self.versions.len()) - 1]
    }
}

impl KeyReader for TextReader {
    async fn find_record(&mut self, offset: i64) -> Result<Option<KeyedRecord>> {
        let mut records = (0..).zip(self.get_text().bytes()).skip(offset as usize);
        Ok(records.find(|(_, key)| key.is_ascii_alphabetic()).map(|(offset, key)| KeyedRecord {
            offset,
            key_digest: key.to_ascii_lowercase().into(),
            has_value: key.is_ascii_lowercase(),
        }))
    }

    fn get_start_offset(&self) -> i64 {
        self.get_text().matches('_').count() as i64
    }

    fn restart(&mut self) {
        self.restart_count += 1;
    }
}

#[test]
fn only_a_value_whose_key_the_source_has_purged_is_stale() {
    for (source, copy, expected) in [
        (".b.c", vec!["ab.c"], Some(0)),
        ("...c", vec!["aa.c"], Some(1)),
        (".b.a", vec!["ab.a"], None),
        (".b.c", vec!["abAc"], None),
        (".b..A", vec!["ab"], None),
        (".b..a", vec!["ab"], None),
        ("_b.c", vec!["ab.c"], None),
        ("ab.c", vec!["__.c"], None),
        ("......abcd", vec!["abcde.abcd"], Some(4)),
        ("......bcde", vec!["abcde.bcde"], Some(0)),
        (".....abcde", vec!["abcdeabcde"], None),
        (".b.c", vec!["ab", "abAc"], None),
        (".b.c", vec!["ab", ".b.c"], None),
    ] {
        for max_count in [1, 2, 100] {
            let offsets = 0..copy[0].len() as i64;
            let mut source_reader = TextReader { versions: vec![source], restart_count: 0 };
            let mut copy_reader = TextReader { versions: copy.clone(), restart_count: 0 };
            let result =
                find_stale_record((&mut source_reader, &mut copy_reader), offsets, max_count);
            let result = result.now_or_never().unwrap().unwrap();
            assert_eq!(result, expected, "{source}, {copy:?}, {max_count}");
        }
    }
}
