//! A directory with a cluster's certificate authority, its nodes' certificates and its first
//! administrator.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use forklog_api::{CONFIG_ADMIN_NAME, NodeConfig, Secret};
use forklog_security::{CertificateAuthority, PasswordHash, generate_password};

pub struct SecurityFiles {
    directory: PathBuf,
    authority: CertificateAuthority,
    admin_password_hash: Secret,
}

/// Makes the entry of the absolute `path` durable, with those of the directories that were created for
/// it. It stops at a directory that is unreadable or does not support `fsync`, which predates those.
fn sync_ancestors(path: &Path) -> io::Result<()> {
    let mut directories = path.ancestors().skip(1);
    let result = directories.try_for_each(|directory| fs::File::open(directory)?.sync_all());
    result.or_else(|error| match error.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput => Ok(()),
        _ => Err(error),
    })
}

/// Replaces the file atomically and durably with one that only its owner can read.
fn write_private_file(path: &Path, text: &str) -> anyhow::Result<()> {
    let write_file = || {
        let mut file =
            tempfile::NamedTempFile::new_in(path.parent().expect("it is in a directory"))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_ancestors(path)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

impl SecurityFiles {
    /// Generates the authority and the administrator, unless `directory` has them.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let directory = std::path::absolute(directory)?;
        let [certificate_path, key_path, hash_path, token_path] =
            ["ca.pem", "ca.key", "admin.hash", "admin.token"].map(|name| directory.join(name));
        if !certificate_path.exists() {
            ensure!(!key_path.exists(), "{} is missing beside its key", certificate_path.display());
            let authority = CertificateAuthority::generate_key()?;
            write_private_file(&key_path, &authority.key_pem)?;
            write_private_file(&certificate_path, &authority.certificate_pem)?;
        }
        if !hash_path.exists() {
            let password = generate_password();
            write_private_file(&token_path, &format!("{CONFIG_ADMIN_NAME}:{password}\n"))?;
            write_private_file(&hash_path, &(PasswordHash::new(&password).encode_text() + "\n"))?;
        }
        let authority = CertificateAuthority::from_key(&read_text(&key_path)?)
            .with_context(|| format!("{} is not a private key", key_path.display()))?;
        Ok(Self {
            directory,
            authority,
            admin_password_hash: Secret(read_text(&hash_path)?.trim().into()),
        })
    }

    pub fn get_ca_path(&self) -> PathBuf {
        self.directory.join("ca.pem")
    }

    pub fn get_admin_token_path(&self) -> PathBuf {
        self.directory.join("admin.token")
    }

    /// Writes `node-NAME.pem` and `node-NAME.key` for `hosts`, and sets the security settings of `config`.
    pub fn issue_node_files(
        &self,
        name: &str,
        hosts: &[String],
        validity_days: u32,
        config: &mut NodeConfig,
    ) -> anyhow::Result<()> {
        let node = self.authority.issue_node_certificate(hosts, validity_days)?;
        let [certificate_path, key_path] =
            ["pem", "key"].map(|extension| self.directory.join(format!("node-{name}.{extension}")));
        write_private_file(&key_path, &node.key_pem)?;
        write_private_file(&certificate_path, &node.certificate_pem)?;
        config.tls_certificate_file = Some(certificate_path);
        config.tls_key_file = Some(key_path);
        config.tls_ca_file = Some(self.get_ca_path());
        config.admin_password_hash = Some(self.admin_password_hash.clone());
        Ok(())
    }
}
