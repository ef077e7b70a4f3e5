//! Reads the records that exceed the size of their page. For fork work, a scan returns only a
//! [placeholder](Record::is_placeholder), so the record is copied once there is memory for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_admission::{MemoryPermit, MemoryUse};
use forklog_api::{Blob, PageLimits, Record};
use forklog_cluster::protocol::{Filter, Scan};
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use tokio::time::timeout;

use super::routing::TargetReader;
use super::scan::MAX_SCAN_BYTES;

/// The peer's response, the record, and its JSON.
const COPY_COUNT: usize = 3;
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(8);

struct ReservedField {
    field: Blob,
    _permit: Arc<MemoryPermit>,
}

impl AsRef<[u8]> for ReservedField {
    fn as_ref(&self) -> &[u8] {
        &self.field
    }
}

/// Makes `record` hold `permit` until it is dropped.
fn attach_permit(record: &mut Record, permit: Arc<MemoryPermit>) {
    let header_key = record.headers.first_mut().map(|header| &mut header.key);
    if let Some(field) = record.value.as_mut().or(record.key.as_mut()).or(header_key) {
        *field = Blob(Bytes::from_owner(ReservedField { field: field.clone(), _permit: permit }));
    }
}

async fn read_record(
    reader: TargetReader<'_>,
    placeholder: &Record,
    max_value_bytes: Option<u32>,
) -> Result<Record> {
    let Record { partition, offset, value_size: byte_count, .. } = *placeholder;
    let scan = Scan {
        offset: Some(offset),
        end_offset: Some(offset + 1),
        filter: Filter::ALL,
        limits: PageLimits { record_count: 1, byte_count, max_value_bytes },
        max_scan_bytes: MAX_SCAN_BYTES,
        is_own_only: false,
    };
    let record = match reader.scan_partition(partition, scan).await {
        Err(error) if error.is(ResponseError::OffsetOutOfRange) => None,
        page => page?.records.pop(),
    };
    record.filter(|record| !record.is_placeholder()).ok_or_else(|| {
        RequestError::timed_out(format!(
            "the record at offset {offset} of partition {partition} was deleted during the read"
        ))
    })
}

/// Replaces the placeholders among `records`. Pass all records of a response at once, since a second
/// reservation could wait for the first.
pub(crate) async fn load_large_records(
    mut records: Vec<(TargetReader<'_>, &mut Record)>,
    max_value_bytes: Option<u32>,
) -> Result<()> {
    records.retain(|(_, record)| record.is_placeholder());
    let Some(&(TargetReader { access, principal, .. }, _)) = records.first() else {
        return Ok(());
    };
    let byte_count: usize = records.iter().map(|(_, record)| record.get_size()).sum();
    // The request tracks its own forks, so this wait must not count for all of the principal's.
    let reservation = access.admission.memory.reserve_bytes(
        principal.key,
        MemoryUse::LargeRecord,
        COPY_COUNT * byte_count,
    );
    let permit = Arc::new(timeout(RESERVATION_TIMEOUT, reservation).await.map_err(|_| {
        let message = format!(
            "{byte_count} bytes of large records got no memory within {RESERVATION_TIMEOUT:?}"
        );
        RequestError::new(ResponseError::ThrottlingQuotaExceeded, message)
    })?);
    for (reader, record) in records {
        *record = read_record(reader, record, max_value_bytes).await?;
        attach_permit(record, permit.clone());
    }
    Ok(())
}
