//! The object that says which cluster a prefix belongs to.

use std::io;

use bytes::Bytes;
use forklog_core::catalog::{ClusterMap, PrefixClaim};
use forklog_encoding::wire_format;
use forklog_env::ObjectStore;
use forklog_storage::ObjectFormat;

pub(crate) const MARKER_KEY: &str = "owner";
pub(crate) const COPY_MESSAGE: &str = "the cluster was restored or its disks were copied, or another \
    copy of it has claimed the prefix; unless this is a drill, stop every other copy, and then run \
    `forklog cluster claim-objects`";

#[wire_format]
#[derive(Clone)]
pub(crate) struct Marker {
    pub cluster_id: String,
    /// See [`ClusterMap::get_origin_uid`].
    pub origin_uid: u64,
    pub store_id: u64,
    pub claim: PrefixClaim,
    /// The owner's UID, if that is a restored cluster.
    #[tag(70)]
    pub restored_uid: Option<u64>,
    /// The destination of `cluster move-store`, until the first claim there.
    #[tag(71)]
    pub moved_to: Option<String>,
}

pub(crate) fn trim_url(url: &str) -> &str {
    url.trim_end_matches('/')
}

impl Marker {
    pub fn encode(&self) -> Bytes {
        ObjectFormat::Marker.encode_value(self)
    }

    pub fn get_owner_uid(&self) -> u64 {
        self.restored_uid.unwrap_or(self.origin_uid)
    }

    pub fn describe_conflict(&self) -> String {
        format!(
            "the prefix belongs to another cluster, with cluster_id {:?} and the directory {:016x}; \
             give each cluster its own prefix",
            self.cluster_id, self.origin_uid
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
        (Some(marker), _) if marker.origin_uid != map.get_origin_uid() => {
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

/// Explains why the prefix at `url`, which has `marker`, is not the copy in which the cluster continues.
pub(crate) fn check_location(
    marker: Option<&Marker>,
    map: &ClusterMap,
    url: &str,
) -> Result<(), String> {
    let last_move = map.object_store.as_ref().and_then(|binding| binding.last_move.as_ref());
    let marked_url = marker.and_then(|marker| marker.moved_to.as_ref());
    let mut destination_urls = last_move.iter().map(|last| &last.destination_url).chain(marked_url);
    if let Some(destination_url) = destination_urls.find(|other| *other != trim_url(url)) {
        return Err(format!(
            "the prefix has moved to {destination_url}; copy its objects there, and restart the node \
             with that object_store_url"
        ));
    }
    match last_move.zip(marker) {
        Some((last, marker)) if marker.claim.generation < last.claim.generation => Err(format!(
            "the prefix was copied before `forklog cluster move-store` succeeded, so it can lack \
             objects; copy it from {} again",
            last.source_url
        )),
        _ => Ok(()),
    }
}
