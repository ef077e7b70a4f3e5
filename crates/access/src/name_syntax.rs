//! The syntax of the names of topics, forks, branches and users, and of their patterns.

use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;

const MAX_NAME_LENGTH: usize = 249;
/// Every node keeps every user in memory, and compares names with each pattern.
const MAX_PATTERN_BYTES: usize = 4096;

pub fn check_name(name: &str) -> Result<()> {
    let is_legal = |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
    if name.is_empty()
        || name.len() > MAX_NAME_LENGTH
        || name == "."
        || name == ".."
        || !name.chars().all(is_legal)
    {
        let message = format!(
            "a name has 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '.', '_' or '-', and is not . or .."
        );
        return Err(RequestError::new(ResponseError::InvalidTopicException, message));
    }
    Ok(())
}

/// Also accepts `BRANCH:TOPIC`, which names an existing fork but never a new one.
pub fn check_reference(name: &str) -> Result<()> {
    name.splitn(2, forklog_api::BRANCH_SEPARATOR).try_for_each(check_name)
}

pub fn check_patterns<'a>(mut patterns: impl Iterator<Item = &'a String> + Clone) -> Result<()> {
    if patterns.clone().map(String::len).sum::<usize>() > MAX_PATTERN_BYTES {
        return Err(RequestError::invalid_config(format!(
            "the patterns exceed {MAX_PATTERN_BYTES} bytes"
        )));
    }
    match patterns.find(|pattern| {
        pattern.is_empty() || pattern.strip_suffix('*').unwrap_or(pattern).contains('*')
    }) {
        Some(pattern) => Err(RequestError::invalid_config(format!(
            "a pattern is a name, or a prefix followed by '*', but not \"{pattern:.80}\""
        ))),
        None => Ok(()),
    }
}
