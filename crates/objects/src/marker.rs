//! The object that says which cluster a prefix belongs to.

use std::io;

use bytes::Bytes;
use forklog_core::catalog::{ClusterMap, PrefixClaim};
use forklog_env::ObjectStore;
use forklog_storage::ObjectFormat;
use serde::{Deserialize, Serialize};

pub(crate) const MARKER_KEY: &str = "owner";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Marker {
    pub cluster_id: String,
    pub cluster_uid: u64,
    pub store_id: u64,
    pub claim: PrefixClaim,
}

impl Marker {
    pub fn encode(&self) -> Bytes {
        ObjectFormat::Marker.encode_value(self)
    }

    pub fn describe_conflict(&self) -> String {
        format!(
            "the prefix belongs to another cluster, with cluster_id {:?} and the directory {:016x}; \
             give each cluster its own prefix",
            self.cluster_id, self.cluster_uid
        )
    }
}

pub(crate) async fn read_marker(store: &dyn ObjectStore) -> io::Result<Option<Marker>> {
    match store.read_object(MARKER_KEY, None).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => ObjectFormat::Marker.decode_value(&result?).map(Some).map_err(|_| {
            let message = format!("the object {MARKER_KEY:?} is corrupt, or is not of forklog");
            io::Error::new(io::ErrorKind::InvalidData, message)
        }),
    }
}

/// Explains why the cluster of `map` cannot use the prefix that has `marker`.
pub(crate) fn check_marker(marker: Option<&Marker>, map: &ClusterMap) -> Result<(), String> {
    match (marker, &map.object_store) {
        (Some(marker), _) if marker.cluster_uid != map.cluster_uid => {
            Err(marker.describe_conflict())
        }
        (_, Some(binding)) if marker.is_none_or(|marker| marker.store_id != binding.store_id) => {
            Err(format!(
                "the prefix is not the one that holds this cluster's objects, or its object \
                 {MARKER_KEY:?} was deleted"
            ))
        }
        _ => Ok(()),
    }
}
