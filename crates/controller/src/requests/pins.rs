//! Reads of the pin table, and the disk forecasts that limit pins.

use std::sync::Arc;

use forklog_cluster::protocol::{GetExactPins, GetPinTableIndex, Pins, ReportDisk, ResponseTo};
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{Catalog, PinTable};
use forklog_core::{LogId, ShardId, TopicId};

use crate::controller::Controller;
use crate::pin_budget::accept_forecast;

pub(super) async fn get_table_index(
    controller: &Controller,
    _: GetPinTableIndex,
) -> ResponseTo<GetPinTableIndex> {
    Ok(controller.get_pin_table().await?.catalog_index)
}

pub(super) async fn get_exact_pins(
    controller: &Controller,
    GetExactPins { shard_id, topic_logs, owner_ids }: GetExactPins,
) -> ResponseTo<GetExactPins> {
    let table = controller.get_pin_table().await?;
    let map = controller.replica.read_local(|catalog| catalog.get_map().clone()).await;
    if !map.topology.is_shard_complete(shard_id)
        || table.get_shard_table().find_origin(shard_id) != map.shard_table.find_origin(shard_id)
    {
        return Err(RequestError::timed_out(format!("the pin table lacks shard {shard_id}")));
    }
    Ok((
        collect_pins(&table, shard_id, topic_logs, owner_ids),
        table.iter_stopped_pins(shard_id).collect(),
        table.iter_merged_pins(shard_id).cloned().collect(),
    ))
}

pub(super) async fn accept_disk_report(
    controller: &Controller,
    ReportDisk { node_id, forecast }: ReportDisk,
) -> ResponseTo<ReportDisk> {
    accept_forecast(&controller.replica, &controller.pin_budget, node_id, forecast).await
}

fn collect_pins(
    table: &PinTable,
    shard_id: ShardId,
    topic_logs: Vec<LogId>,
    owner_ids: Vec<TopicId>,
) -> Pins {
    let get_topic_pins =
        |log_id| table.get_topic_pins(log_id).map(|(start, pins)| (log_id, start, pins));
    let dropped_ids = owner_ids
        .into_iter()
        .filter(|&owner_id| table.is_dropped(owner_id) || table.is_superseded_base(owner_id));
    Pins {
        catalog_index: table.catalog_index,
        bases: topic_logs.iter().filter_map(|&id| Some((id, table.get_base_pins(id)?))).collect(),
        topic_logs: topic_logs.into_iter().filter_map(get_topic_pins).collect(),
        dropped_owners: dropped_ids
            .map(|owner_id| (owner_id, table.get_dropped_pins(shard_id, owner_id)))
            .collect(),
    }
}

impl Controller {
    async fn get_pin_table(&self) -> Result<Arc<PinTable>> {
        let min_index = self.replica.read_local(Catalog::get_rewind_index).await;
        self.pin_table
            .load_full()
            .filter(|table| table.catalog_index >= min_index)
            .ok_or_else(|| RequestError::timed_out("the pin table is not built yet"))
    }
}
