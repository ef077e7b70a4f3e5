//! Switches between designs that are being compared. Each is an `EXPERIMENT_*` environment variable.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::LazyLock;

static VARIABLES: LazyLock<BTreeMap<String, String>> = LazyLock::new(|| {
    let strip_prefix =
        |(name, value): (String, _)| Some((name.strip_prefix("EXPERIMENT_")?.to_owned(), value));
    std::env::vars().filter_map(strip_prefix).collect()
});

pub fn get_value<T: FromStr>(name: &str) -> Option<T> {
    VARIABLES.get(name)?.parse().ok()
}

pub fn is_set(name: &str) -> bool {
    VARIABLES.contains_key(name)
}
