//! Reads the blobs that WAL records name, with one read for those that are close to each other.

use std::io;

use bytes::Bytes;

use super::{BlobLocation, BlobStore};
use crate::files::{add_path_to_error, read_unaligned};
use crate::format::{compute_checksum, create_corruption_error};

const MAX_MERGED_LENGTH: u64 = 1 << 20;
/// Reading the blobs of other shards between two costs less than another request, up to this length.
const MAX_GAP_LENGTH: u64 = 256 << 10;

pub struct BlobReader<'a> {
    store: &'a BlobStore,
    /// The file, the position and the result of the last read.
    window: (u64, u64, Bytes),
}

impl<'a> BlobReader<'a> {
    pub fn new(store: &'a BlobStore) -> Self {
        Self { store, window: Default::default() }
    }

    fn find_in_window(&self, location: BlobLocation) -> Option<Bytes> {
        let (file_id, position, bytes) = &self.window;
        let start = usize::try_from(location.position.checked_sub(*position)?).ok()?;
        let range = start..start.checked_add(location.get_length())?;
        (*file_id == location.file_id && range.end <= bytes.len()).then(|| bytes.slice(range))
    }

    /// `next_locations` are those of the next calls. Fails with `InvalidData` if the blob is missing
    /// or corrupt.
    pub async fn read_blob(
        &mut self,
        location: BlobLocation,
        next_locations: impl IntoIterator<Item = BlobLocation>,
    ) -> io::Result<Bytes> {
        let BlobLocation { file_id, position, length, checksum } = location;
        if self.find_in_window(location).is_none()
            && let Some(file) = self.store.open_file(file_id).await?
        {
            let mut end = location.get_range().end;
            for next in next_locations {
                if next.file_id != file_id
                    || !(end..=end + MAX_GAP_LENGTH).contains(&next.position)
                    || next.get_range().end > position + MAX_MERGED_LENGTH
                {
                    break;
                }
                end = next.get_range().end;
            }
            let bytes = read_unaligned(&*file, position, (end - position) as usize).await?;
            self.window = (file_id, position, bytes);
        }
        let bytes = self.find_in_window(location);
        bytes.filter(|bytes| compute_checksum(bytes) == checksum).ok_or_else(|| {
            let message =
                format!("the {length} bytes at position {position} are missing or corrupt");
            let path = self.store.directory.get_file_path(file_id);
            add_path_to_error(&path, create_corruption_error(message))
        })
    }
}
