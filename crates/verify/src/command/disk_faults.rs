//! Changes to a node's data directory.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rand::Rng;
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

const BYTES_PER_FLIP: u64 = 16 << 10;
const MAX_FLIPS_PER_FILE: u64 = 1000;

/// A running node deletes and renames files at any time.
fn ignore_missing_file<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Copies file by file, as a backup tool does, so the copy is not a consistent snapshot.
pub fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    for entry in WalkDir::new(source) {
        let Some(entry) = ignore_missing_file(entry.map_err(io::Error::from))? else { continue };
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(path)?;
        } else {
            ignore_missing_file(fs::copy(entry.path(), path))?;
        }
    }
    Ok(())
}

fn flip_bit_at(file: &fs::File, position: u64, random: &mut impl Rng) -> io::Result<()> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, position)?;
    file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], position)
}

/// Flips up to `MAX_FLIPS_PER_FILE` bits in each file of a running node, and returns their number.
pub fn corrupt_files(directory: &Path, random: &mut impl Rng) -> anyhow::Result<usize> {
    let mut flip_count = 0;
    for entry in WalkDir::new(directory).into_iter().flatten() {
        let path = Some(entry.path()).filter(|_| entry.file_type().is_file());
        let open_file = |path| fs::OpenOptions::new().read(true).write(true).open(path);
        let Some(Some(file)) = ignore_missing_file(path.map(open_file).transpose())? else {
            continue;
        };
        let size = file.metadata()?.len();
        for _ in 0..size.div_ceil(BYTES_PER_FLIP).min(MAX_FLIPS_PER_FILE) {
            // The node can truncate the file at any time.
            flip_count +=
                usize::from(flip_bit_at(&file, random.random_range(0..size), random).is_ok());
        }
    }
    Ok(flip_count)
}

/// Flips one bit of one file, and returns the file's relative path and the byte's position.
///
/// It selects a directory and extension first, so that a rare kind of file is hit as often.
pub fn flip_bit(directory: &Path, random: &mut impl Rng) -> anyhow::Result<(PathBuf, u64)> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        let entry = entry?;
        let size = entry.metadata()?.len();
        if entry.file_type().is_file() && size > 0 {
            files.push((entry.into_path(), size));
        }
    }
    fn get_kind(path: &Path) -> (Option<&Path>, Option<&std::ffi::OsStr>) {
        (path.parent(), path.extension())
    }
    files.sort_by(|(left, _), (right, _)| get_kind(left).cmp(&get_kind(right)));
    let kinds: Vec<_> =
        files.chunk_by(|(left, _), (right, _)| get_kind(left) == get_kind(right)).collect();
    let (path, size) = kinds
        .choose(random)
        .and_then(|files| files.choose(random))
        .with_context(|| format!("{} holds no data", directory.display()))?;

    let file = fs::OpenOptions::new().read(true).write(true).open(path)?;
    let position = random.random_range(0..*size);
    flip_bit_at(&file, position, random)?;
    file.sync_data()?;
    Ok((path.strip_prefix(directory)?.into(), position))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn flips_exactly_one_bit_of_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let (source, copy) = (directory.path().join("source"), directory.path().join("copy"));
        fs::create_dir_all(source.join("wal")).unwrap();
        fs::write(source.join("wal/1"), [0; 100]).unwrap();
        fs::write(source.join("lock"), []).unwrap();
        copy_directory(&source, &copy).unwrap();
        let (path, position) = flip_bit(&copy, &mut SmallRng::seed_from_u64(1)).unwrap();
        let bytes = fs::read(copy.join(&path)).unwrap();
        assert_eq!(bytes[position as usize].count_ones(), 1);
        assert_eq!(bytes.iter().filter(|byte| **byte == 0).count(), 99);
        assert_eq!(fs::read(source.join(path)).unwrap(), [0; 100]);
    }
}
