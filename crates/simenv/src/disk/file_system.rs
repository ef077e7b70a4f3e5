//! Directories and names, and the changes to them that are not yet durable.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rand::Rng;

use super::content::FileData;

/// Random, and also the file's identity.
pub type InodeId = u64;

#[derive(Clone)]
pub struct Inode {
    pub data: FileData,
    /// The latest name, which an unlinked file keeps for accounting.
    path: PathBuf,
    is_linked: bool,
    pub open_count: usize,
}

/// A creation, a rename or, without `path`, a removal. It is atomic.
#[derive(Clone)]
struct NameChange {
    directory: PathBuf,
    inode_id: InodeId,
    path: Option<PathBuf>,
}

impl NameChange {
    fn apply_to(&self, names: &mut BTreeMap<PathBuf, InodeId>) {
        names.retain(|_, inode_id| *inode_id != self.inode_id);
        names.extend(self.path.clone().map(|path| (path, self.inode_id)));
    }
}

pub fn create_path_error(kind: ErrorKind, path: &Path) -> io::Error {
    io::Error::new(kind, format!("{}: {kind}", path.display()))
}

#[derive(Clone, Default)]
pub struct FileSystem {
    /// The identity of each directory.
    pub directories: BTreeMap<PathBuf, u64>,
    pub names: BTreeMap<PathBuf, InodeId>,
    durable_names: BTreeMap<PathBuf, InodeId>,
    unsynced_changes: Vec<NameChange>,
    inodes: BTreeMap<InodeId, Inode>,
    /// The wall time of the last restore in place, or 0.
    pub change_time_ms: i64,
}

impl FileSystem {
    pub fn get_inode(&mut self, inode_id: InodeId) -> &mut Inode {
        self.inodes.get_mut(&inode_id).expect("a linked or open file has an inode")
    }

    pub fn find_file(&self, path: &Path) -> io::Result<InodeId> {
        self.names.get(path).copied().ok_or_else(|| create_path_error(ErrorKind::NotFound, path))
    }

    pub fn find_directory(&self, path: &Path) -> io::Result<u64> {
        let root_identity = path.parent().is_none().then_some(0);
        let identity = self.directories.get(path).copied().or(root_identity);
        identity.ok_or_else(|| create_path_error(ErrorKind::NotFound, path))
    }

    pub fn create_directory(&mut self, path: &Path, random: &mut impl Rng) {
        for ancestor in path.ancestors() {
            self.directories.entry(ancestor.to_owned()).or_insert_with(|| random.random());
        }
    }

    pub fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        if self.names.contains_key(path) {
            return Err(create_path_error(ErrorKind::NotADirectory, path));
        }
        self.find_directory(path)?;
        let mut names: Vec<String> = (self.directories.keys().chain(self.names.keys()))
            .filter(|entry| entry.parent() == Some(path))
            .filter_map(|entry| Some(entry.file_name()?.to_string_lossy().into_owned()))
            .collect();
        names.sort_unstable();
        Ok(names)
    }

    pub fn create_file(&mut self, path: &Path, inode_id: InodeId) -> io::Result<()> {
        self.check_file_path(path)?;
        let data = FileData::default();
        let inode = Inode { data, path: path.to_owned(), is_linked: true, open_count: 0 };
        self.inodes.insert(inode_id, inode);
        self.change_name(inode_id, Some(path));
        Ok(())
    }

    pub fn rename_file(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let inode_id = self.find_file(from)?;
        self.check_file_path(to)?;
        self.change_name(inode_id, Some(to));
        Ok(())
    }

    pub fn remove_file(&mut self, path: &Path) -> io::Result<()> {
        self.find_file(path).map(|inode_id| self.change_name(inode_id, None))
    }

    fn check_file_path(&self, path: &Path) -> io::Result<()> {
        match path.parent() {
            Some(parent) if !self.directories.contains_key(path) => {
                self.find_directory(parent).map(drop)
            }
            _ => Err(create_path_error(ErrorKind::IsADirectory, path)),
        }
    }

    fn change_name(&mut self, inode_id: InodeId, path: Option<&Path>) {
        if let Some(&replaced_id) = path.and_then(|path| self.names.get(path)) {
            self.get_inode(replaced_id).is_linked = false;
        }
        let inode = self.get_inode(inode_id);
        inode.is_linked = path.is_some();
        inode.path = path.unwrap_or(&inode.path).to_owned();
        let directory = inode.path.parent().expect("a file path has a parent").to_owned();
        let change = NameChange { directory, inode_id, path: path.map(Path::to_owned) };
        change.apply_to(&mut self.names);
        self.unsynced_changes.push(change);
    }

    pub fn sync_directory(&mut self, path: &Path) -> io::Result<()> {
        self.find_directory(path)?;
        for change in std::mem::take(&mut self.unsynced_changes) {
            if change.directory == path {
                change.apply_to(&mut self.durable_names);
                // This change supersedes the file's earlier ones in other directories.
                self.unsynced_changes.retain(|earlier| earlier.inode_id != change.inode_id);
            } else {
                self.unsynced_changes.push(change);
            }
        }
        self.inodes.retain(|inode_id, inode| {
            inode.is_linked
                || inode.open_count > 0
                || self.durable_names.values().any(|durable_id| durable_id == inode_id)
                || self.unsynced_changes.iter().any(|change| change.inode_id == *inode_id)
        });
        Ok(())
    }

    /// Includes files that are unlinked but still open.
    pub fn get_used_bytes(&self, directory: Option<&Path>) -> u64 {
        (self.inodes.values())
            .filter(|inode| inode.is_linked || inode.open_count > 0)
            .filter(|inode| directory.is_none_or(|directory| inode.path.starts_with(directory)))
            .map(|inode| inode.data.visible.get_allocated_bytes())
            .sum()
    }

    pub fn close_files(&mut self) {
        self.inodes.values_mut().for_each(|inode| inode.open_count = 0);
    }

    pub fn cut_power(&mut self, random: &mut impl Rng) {
        let keep_probability = [0.0, 0.5, 1.0][random.random_range(0..3)];
        for change in self.unsynced_changes.drain(..) {
            if random.random_bool(keep_probability) {
                change.apply_to(&mut self.durable_names);
            }
        }
        self.names = self.durable_names.clone();
        let mut previous_inodes = std::mem::take(&mut self.inodes);
        for (path, inode_id) in &self.names {
            let mut data = previous_inodes.remove(inode_id).expect("a name has an inode").data;
            data.tear_unsynced_changes(random);
            data.drop_cache();
            let inode = Inode { data, path: path.clone(), is_linked: true, open_count: 0 };
            self.inodes.insert(*inode_id, inode);
        }
    }

    /// Adds a durable file, and its missing directories, with new identities.
    pub fn import_file(&mut self, path: &Path, data: FileData, random: &mut impl Rng) {
        self.create_directory(path.parent().expect("a file path has a parent"), random);
        let inode_id = random.random();
        let inode = Inode { data, path: path.to_owned(), is_linked: true, open_count: 0 };
        self.inodes.insert(inode_id, inode);
        self.names.insert(path.to_owned(), inode_id);
        self.durable_names.insert(path.to_owned(), inode_id);
    }
}
