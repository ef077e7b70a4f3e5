//! `forklog audit`.

use std::time::Duration;

use forklog_api::{AuditEvent, execute_admin};
use forklog_client::Client;

use crate::output::Output;
use crate::values::format_time_ms;

const PAGE_SIZE: u32 = 1000;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "\
Prints one event on each line.

Examples:
  forklog audit
  forklog audit --after 81200 --follow --json >> audit.jsonl")]
pub struct AuditArguments {
    /// Start after the event with this sequence number
    #[arg(long = "after", value_name = "SEQUENCE", default_value_t = 0)]
    after_sequence: u64,
    /// Wait for further events
    #[arg(long = "follow")]
    is_following: bool,
}

pub async fn run_audit(
    arguments: AuditArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let mut after_sequence = arguments.after_sequence;
    loop {
        let events = execute_admin!(client, ListAuditEvents { after_sequence, limit: PAGE_SIZE })?;
        for event in &events {
            output.print_item(event, || format_event(event))?;
        }
        match events.last() {
            Some(event) => after_sequence = event.sequence,
            None if arguments.is_following => tokio::time::sleep(POLL_INTERVAL).await,
            None => return Ok(()),
        }
    }
}

fn format_event(event: &AuditEvent) -> String {
    let AuditEvent { sequence, time_ms, principal, action, resource, detail } = event;
    let principal = if principal.is_empty() { "-" } else { principal };
    // A client ID is any text, and must not forge a line.
    let line = format!(
        "{sequence}  {}  {principal}  {action}  {resource}  {detail}",
        format_time_ms(*time_ms)
    );
    line.replace(char::is_control, "\u{fffd}")
}
