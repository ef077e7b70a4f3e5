//! Turns the edits of a request into the edit layer of a new fork. See
//! `journal/decisions/edit-layers.md`.

mod layer;
mod records;

use std::collections::BTreeSet;
use std::fmt::Display;

use forklog_api::{Edit, EditOperation, MAX_EDIT_COUNT, format_edit_error};
use forklog_cluster::protocol::PointRequest;
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::Feature;

pub(crate) use self::layer::apply_edits;
use crate::records::describe_invalid_fields;

/// An edit and its index in the request.
pub(crate) type IndexedEdit<'a> = (usize, &'a Edit);

pub(crate) fn create_edit_error(index: usize, problem: impl Display) -> RequestError {
    RequestError::invalid_request(format_edit_error(index, problem))
}

fn describe_invalid_edit(edit: &Edit) -> Option<String> {
    match (edit.operation, &edit.record) {
        (EditOperation::Omit, None) => None,
        (EditOperation::Omit, Some(_)) => Some("the operation omit takes no record".into()),
        (_, None) => Some("the operations replace and insert need a record".into()),
        (_, Some(record)) => {
            let headers = record.headers.as_deref().unwrap_or_default();
            Some(format!("record.{}", describe_invalid_fields(record.timestamp_ms, headers)?))
        }
    }
}

/// Returns the edits of each of `topics`, in the order of the fork's records. An edit without a
/// topic is of `default_topic`.
pub(crate) fn group_edits<'a>(
    cluster: &Cluster,
    edits: &'a [Edit],
    topics: &[&str],
    default_topic: Option<&str>,
) -> Result<Vec<Vec<IndexedEdit<'a>>>> {
    let mut groups = vec![Vec::new(); topics.len()];
    if edits.is_empty() {
        return Ok(groups);
    }
    cluster.require_feature(Feature::EditedForks, "a fork with edits")?;
    if edits.len() > MAX_EDIT_COUNT {
        let problem = format!("a request has at most {MAX_EDIT_COUNT} edits, not {}", edits.len());
        return Err(create_edit_error(MAX_EDIT_COUNT, problem));
    }
    let mut changed_offsets = BTreeSet::new();
    for (index, edit) in edits.iter().enumerate() {
        let Edit { partition, offset, operation, .. } = *edit;
        let topic = edit.topic.as_deref().or(default_topic);
        let topic =
            topic.ok_or_else(|| create_edit_error(index, "an edit of a branch needs a topic"))?;
        let Some(topic_index) = topics.iter().position(|name| *name == topic) else {
            return Err(create_edit_error(
                index,
                format!("the request does not fork {topic:.249}"),
            ));
        };
        if let Some(problem) = describe_invalid_edit(edit) {
            return Err(create_edit_error(index, problem));
        }
        if operation != EditOperation::Insert
            && !changed_offsets.insert((topic_index, partition, offset))
        {
            let problem = format!(
                "an earlier edit already replaces or omits offset {offset} of partition {partition}"
            );
            return Err(create_edit_error(index, problem));
        }
        groups[topic_index].push((index, edit));
    }
    for group in &mut groups {
        group.sort_by_key(|(_, edit): &IndexedEdit| {
            (edit.partition, edit.offset, edit.operation != EditOperation::Insert)
        });
    }
    Ok(groups)
}

/// An edited partition cannot leave a timestamp to its first use. `edits` are sorted.
pub(crate) fn select_exact_point(
    edits: &[IndexedEdit],
    partition: u32,
    point: PointRequest,
) -> PointRequest {
    let is_edited = edits.binary_search_by_key(&partition, |(_, edit)| edit.partition).is_ok();
    match point {
        PointRequest::End if is_edited => PointRequest::ResolvedEnd,
        PointRequest::Timestamp(time_ms) if is_edited => PointRequest::ResolvedTimestamp(time_ms),
        _ => point,
    }
}
