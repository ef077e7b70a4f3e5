//! The syntax of the names of topics, forks, branches and users.

use forklog_kafka::protocol::ResponseError;

use crate::error::{RequestError, Result};

const MAX_NAME_LENGTH: usize = 249;

pub(crate) fn check_name(name: &str) -> Result<()> {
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
pub(crate) fn check_reference(name: &str) -> Result<()> {
    name.splitn(2, forklog_api::BRANCH_SEPARATOR).try_for_each(check_name)
}
