//! The names of the forks and branches whose creator gives none.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// What a branch's generated name starts with. A fork's starts with the name of its parent.
pub const GENERATED_BRANCH_PREFIX: &str = "branch";
/// It leaves room for the suffix in a name of 249 characters.
const MAX_PREFIX_LENGTH: usize = 200;

/// `suffix` is random, or a digest that only the attempts of one request share.
pub fn format_generated_name(prefix: &str, suffix: u64) -> String {
    let is_legal = |character: char| character.is_ascii_alphanumeric() || "_-".contains(character);
    let prefix = prefix.replace(|character| !is_legal(character), ".");
    format!("{prefix:.MAX_PREFIX_LENGTH$}-{suffix:016x}")
}

/// An absent name is held as an empty one, so an explicit empty name, such as that of an unset
/// variable, is refused here.
pub(crate) fn deserialize_given_name<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<String, D::Error> {
    match Option::<String>::deserialize(deserializer)? {
        Some(name) if name.is_empty() => {
            Err(D::Error::custom("the name is empty; omit it to get a generated one"))
        }
        name => Ok(name.unwrap_or_default()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_name_is_legal_for_any_parent() {
        assert_eq!(format_generated_name("storm:routes", 0xab), "storm.routes-00000000000000ab");
        assert_eq!(format_generated_name(&"é".repeat(499), u64::MAX).len(), 217);
    }
}
