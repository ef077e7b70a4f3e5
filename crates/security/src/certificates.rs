//! Generates a cluster's certificate authority and its nodes' certificates.

use anyhow::Context;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

use crate::tls::PEER_NAME;

const AUTHORITY_NAME: &str = "forklog certificate authority";
const AUTHORITY_VALIDITY_DAYS: u32 = 20 * 365;

pub struct CertifiedKey {
    pub certificate_pem: String,
    pub key_pem: String,
}

/// Has an ECDSA P-256 key, like the certificates that it issues.
pub struct CertificateAuthority(Issuer<'static, KeyPair>);

fn create_parameters(
    common_name: &str,
    names: Vec<String>,
    validity_days: u32,
) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    let now = OffsetDateTime::now_utc();
    // A day earlier, for clocks that are behind.
    parameters.not_before = now - Duration::DAY;
    parameters.not_after = now
        .checked_add(Duration::days(validity_days.into()))
        .context("the validity is too long")?;
    Ok(parameters)
}

fn create_authority_parameters() -> anyhow::Result<CertificateParams> {
    let mut parameters = create_parameters(AUTHORITY_NAME, Vec::new(), AUTHORITY_VALIDITY_DAYS)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(parameters)
}

impl CertificateAuthority {
    /// Returns a new authority's self-signed certificate and its key.
    pub fn generate_key() -> anyhow::Result<CertifiedKey> {
        let key = KeyPair::generate()?;
        let certificate = create_authority_parameters()?.self_signed(&key)?;
        Ok(CertifiedKey { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }

    /// `key_pem` is from [`Self::generate_key`].
    pub fn from_key(key_pem: &str) -> anyhow::Result<Self> {
        Ok(Self(Issuer::new(create_authority_parameters()?, KeyPair::from_pem(key_pem)?)))
    }

    /// Issues the certificate of a node that clients reach under any of `hosts`, which are DNS names
    /// or IP addresses.
    pub fn issue_node_certificate(
        &self,
        hosts: &[String],
        validity_days: u32,
    ) -> anyhow::Result<CertifiedKey> {
        self.issue_certificate([hosts, &[PEER_NAME.into()]].concat(), validity_days)
    }

    pub(crate) fn issue_certificate(
        &self,
        names: Vec<String>,
        validity_days: u32,
    ) -> anyhow::Result<CertifiedKey> {
        let mut parameters = create_parameters("forklog node", names, validity_days)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let certificate = parameters.signed_by(&key, &self.0)?;
        Ok(CertifiedKey { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }
}
