//! Reads a [`NodeConfig`] from TOML, `KEY=VALUE` assignments and environment variables.

use std::collections::BTreeSet;
use std::ffi::OsString;

use serde_json::{Map, Value};

use crate::{NAME_REUSE, NodeConfig, PRODUCER_IDEMPOTENCE_REQUIRED};

/// The variable of a setting is this prefix and the key in upper case.
pub const VARIABLE_PREFIX: &str = "FORKLOG_";

impl NodeConfig {
    /// Parses a configuration file. The result is not validated, because overrides can follow.
    pub fn from_toml(text: &str) -> Result<Self, String> {
        let mut config = Self::default();
        config.apply_toml(text).map(|()| config)
    }

    pub fn apply_toml(&mut self, text: &str) -> Result<(), String> {
        let table = text.parse().map_err(|error| format_toml_error(text, &error))?;
        let mut seen_keys = BTreeSet::new();
        for (key, value) in flatten_table(table) {
            let key = resolve_key(&key)?;
            self.set_value(&key, value)?;
            if !seen_keys.insert(key.clone()) {
                return Err(format!("{key} is set twice"));
            }
        }
        Ok(())
    }

    /// Fails only if `data_dir` is not valid UTF-8.
    pub fn to_toml(&self) -> Result<String, String> {
        toml::to_string(self).map_err(|error| format!("data_dir: {error}"))
    }

    /// Applies `KEY=VALUE`. See [`NodeConfig::apply_setting`].
    pub fn apply_assignment(&mut self, assignment: &str) -> Result<(), String> {
        let (key, text) = assignment
            .split_once('=')
            .ok_or_else(|| format!("expected KEY=VALUE, but got {assignment:?}"))?;
        self.apply_setting(key.trim().trim_matches('"'), text)
    }

    /// Sets `key` to a TOML value. A string needs no quotes, and a list needs no brackets.
    pub fn apply_setting(&mut self, key: &str, text: &str) -> Result<(), String> {
        let key = resolve_key(key)?;
        let text = text.trim();
        let unquoted_value = if get_default_values()[&key].is_array() {
            text.split(',').filter(|item| !item.trim().is_empty()).collect::<Vec<_>>().into()
        } else {
            toml::Value::from(text)
        };
        match text.parse::<toml::Value>() {
            // The fallback is for strings that look like another type, such as `rack=1`.
            Ok(value) if !value.is_array() => self
                .set_value(&key, value)
                .or_else(|error| self.set_value(&key, unquoted_value).map_err(|_| error)),
            Ok(value) => self.set_value(&key, value),
            Err(_) => self.set_value(&key, unquoted_value),
        }
    }

    /// Applies each variable of [`NodeConfig::list_variable_names`] that `get_variable` finds.
    pub fn apply_variables(
        &mut self,
        get_variable: impl Fn(&str) -> Option<OsString>,
    ) -> Result<(), String> {
        for key in get_default_values().keys() {
            let name = format_variable_name(key);
            if let Some(value) = get_variable(&name) {
                let text = value.to_str().ok_or_else(|| format!("{name} is not valid UTF-8"))?;
                self.apply_setting(key, text).map_err(|error| format!("{name}: {error}"))?;
            }
        }
        Ok(())
    }

    pub fn list_variable_names() -> Vec<String> {
        get_default_values().keys().map(|key| format_variable_name(key)).collect()
    }

    /// Deserializes one key at a time, so that an error names its key.
    fn set_value(&mut self, key: &str, value: toml::Value) -> Result<(), String> {
        let format_error = |error| format!("invalid value {value} for {key}: {error}");
        // JSON represents a non-finite float as null, which would unset an optional setting.
        if value.as_float().is_some_and(|float| !float.is_finite()) {
            return Err(format!("invalid value {value} for {key}"));
        }
        let mut values = serde_json::to_value(&*self).map_err(format_error)?;
        values[key] = serde_json::to_value(&value).map_err(format_error)?;
        *self = serde_json::from_value(values).map_err(format_error)?;
        Ok(())
    }
}

fn get_default_values() -> Map<String, Value> {
    match serde_json::to_value(NodeConfig::default()) {
        Ok(Value::Object(values)) => values,
        _ => unreachable!("the default NodeConfig serializes to an object"),
    }
}

fn format_variable_name(key: &str) -> String {
    format!("{VARIABLE_PREFIX}{}", key.to_ascii_uppercase())
}

/// Returns the name of the field that `key` sets.
fn resolve_key(key: &str) -> Result<String, String> {
    if [NAME_REUSE, PRODUCER_IDEMPOTENCE_REQUIRED].contains(&key) {
        return Ok(key.replace('.', "_"));
    }
    let values = get_default_values();
    if values.contains_key(key) {
        return Ok(key.into());
    }
    let similarities = values.keys().map(|known| (strsim::jaro(&key.to_lowercase(), known), known));
    match similarities.max_by(|left, right| left.0.total_cmp(&right.0)) {
        Some((0.8.., known)) => Err(format!("unknown key {key:?}; did you mean {known:?}?")),
        _ => Err(format!("unknown key {key:?}")),
    }
}

/// Joins the keys of nested tables with dots, so that `a.b = 1` equals `"a.b" = 1`.
fn flatten_table(table: toml::Table) -> Vec<(String, toml::Value)> {
    let flatten_entry = |(key, value)| match value {
        toml::Value::Table(table) if !table.is_empty() => {
            let entries = flatten_table(table).into_iter();
            entries.map(|(suffix, value)| (format!("{key}.{suffix}"), value)).collect()
        }
        value => vec![(key, value)],
    };
    table.into_iter().flat_map(flatten_entry).collect()
}

/// The library's own format takes several lines.
fn format_toml_error(text: &str, error: &toml::de::Error) -> String {
    let prefix = error.span().and_then(|span| text.get(..span.start)).unwrap_or(text);
    let line_index = prefix.matches('\n').count();
    let line: String = text.lines().nth(line_index).unwrap_or_default().chars().take(80).collect();
    format!("line {} ({:?}): {}", line_index + 1, line.trim(), error.message())
}
