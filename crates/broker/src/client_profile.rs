//! Everything that the node infers about a client's software. Other modules ask the profile, and
//! never inspect software names, client IDs or API versions for that purpose.

use forklog_core::TopicId;
use forklog_kafka::protocol::messages::ApiKey;

/// The `client_software_name` of a fork's producer in forklog's Python package.
const PYTHON_PACKAGE_NAME: &str = "forklog-python";
/// The default `client_id` of aiokafka's producers starts with it.
const AIOKAFKA_PRODUCER_PREFIX: &str = "aiokafka-producer-";
/// Likewise for kafka-python, which sends no software name with an `api_version` below 2.4.
const KAFKA_PYTHON_PRODUCER_PREFIX: &str = "kafka-python-producer-";
/// sarama's default. With a `Version` below 2.4, it sends no software name either.
const SARAMA_CLIENT_ID: &str = "sarama";
const MAX_KAFKAJS_END_TXN_VERSION: i16 = 1;
const MAX_KAFKAJS_PRODUCE_VERSION: i16 = 7;
const MAX_KAFKAJS_METADATA_VERSION: i16 = 6;
const MAX_AIOKAFKA_END_TXN_VERSION: i16 = 2;
/// `forklog-client` sends at least these three versions, and aiokafka older ones.
const MIN_FORKLOG_METADATA_VERSION: i16 = 12;
const MIN_FORKLOG_FETCH_VERSION: i16 = 16;
const MIN_FORKLOG_LIST_OFFSETS_VERSION: i16 = 6;
const MIN_FORKLOG_FIND_COORDINATOR_VERSION: i16 = 3;
const MIN_EPOCH_STARTING_PRODUCE_VERSION: i16 = 9;
/// kafkajs sends at most version 11.
const MIN_RETURNING_FETCH_VERSION: i16 = 12;
/// Earlier releases merge the brokers that have one address, or have bugs in their removal.
const MIN_ALIAS_LIBRDKAFKA_VERSION: (u32, u32) = (2, 11);
/// Earlier releases fail `abort_transaction` after any permanent error of EndTxn.
const MIN_EPOCH_BUMP_LIBRDKAFKA_VERSION: (u32, u32) = (2, 0);
/// The default `client_software_name` of franz-go.
const FRANZ_GO_NAME: &str = "kgo";
/// Earlier releases send OffsetDelete once, whatever the error.
const MIN_RETRYING_FRANZ_GO_VERSION: (u32, u32, u32) = (1, 22, 5);
/// Its admin client repeats group requests from 1.45, but names the application's version until 1.47.
const MIN_RETRYING_SARAMA_VERSION: (u32, u32, u32) = (1, 47, 0);

/// The libraries whose handling of sequences needs rules of its own.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum ClientLibrary {
    /// It takes a batch's success as that of all earlier batches, and starts an epoch when it gives
    /// up on one.
    Librdkafka,
    /// Before 1.61.1 it numbers a record before it knows its batch's epoch, so any failed record
    /// leaves gaps in later epochs. Each refusal would fail more records, and start another epoch.
    Sarama,
    /// It throws from `poll` at a partition's error that it does not expect.
    Java,
    #[default]
    Other,
}

impl ClientLibrary {
    /// librdkafka's bindings send names of their own. Before 1.4 it sends none, and only its default
    /// `client_id` shows it.
    fn identify(software_name: &str, software_version: &str, client_id: &str) -> Self {
        if software_name == "sarama" {
            Self::Sarama
        } else if software_name == "apache-kafka-java" {
            Self::Java
        } else if software_name.starts_with("confluent-kafka")
            || software_name == PYTHON_PACKAGE_NAME
            || [software_name, software_version].iter().any(|text| text.contains("rdkafka"))
            || client_id == "rdkafka"
        {
            Self::Librdkafka
        } else {
            Self::Other
        }
    }
}

/// Returns the major and minor version. A binding can prefix its own, as in `2.16.2-rdkafka-2.16.0`.
fn parse_librdkafka_version(software_version: &str) -> Option<(u32, u32)> {
    let mut numbers = software_version.rsplit("rdkafka-").next()?.split('.').map(str::parse);
    numbers.next()?.ok().zip(numbers.next()?.ok())
}

/// Returns the numbers of a release such as `v1.22.5`, and `None` for a pre-release.
fn parse_go_module_version(software_version: &str) -> Option<(u32, u32, u32)> {
    let mut numbers = software_version.strip_prefix('v')?.split('.').map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?, numbers.next()?.ok()?))
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ClientProfile {
    library: ClientLibrary,
    has_software_name: bool,
    is_kafka_python: bool,
    /// Also without ApiVersions, which kafka-python 2 and kafkajs send only on their first connection.
    /// It does not imply `is_kafka_python`, since kafka-python 2 splits no batch.
    has_kafka_python_client_id: bool,
    /// `None` for another library, or an unknown version.
    librdkafka_version: Option<(u32, u32)>,
    /// Likewise.
    franz_go_version: Option<(u32, u32, u32)>,
    /// Likewise.
    sarama_version: Option<(u32, u32, u32)>,
    /// Both `forklog-client` and aiokafka begin with ApiVersions 0.
    has_api_versions_0: bool,
    is_forklog_client: bool,
    has_fetched: bool,
    bound_fork_id: Option<TopicId>,
}

impl ClientProfile {
    /// Call it with the fields of the handshake's ApiVersions request.
    pub fn record_software(&mut self, name: &str, version: &str, client_id: &str) {
        self.library = ClientLibrary::identify(name, version, client_id);
        self.librdkafka_version =
            parse_librdkafka_version(version).filter(|_| self.library == ClientLibrary::Librdkafka);
        self.franz_go_version = parse_go_module_version(version).filter(|_| name == FRANZ_GO_NAME);
        self.sarama_version =
            parse_go_module_version(version).filter(|_| self.library == ClientLibrary::Sarama);
        self.has_software_name = !name.is_empty();
        self.is_kafka_python =
            name == "kafka-python" || client_id.starts_with(KAFKA_PYTHON_PRODUCER_PREFIX);
        if name == PYTHON_PACKAGE_NAME {
            self.bound_fork_id = version.strip_prefix("fork-").and_then(|text| text.parse().ok());
        }
    }

    /// Call it for each request of the handshake.
    pub fn record_client_id(&mut self, client_id: &str) {
        self.has_kafka_python_client_id = client_id.starts_with(KAFKA_PYTHON_PRODUCER_PREFIX);
    }

    /// Call it before handling a request that is not pipelined.
    pub fn record_request(&mut self, key: ApiKey, version: i16) {
        match key {
            ApiKey::ApiVersions => {
                self.has_api_versions_0 = version == 0;
                self.is_forklog_client = self.has_api_versions_0;
            }
            ApiKey::Fetch => {
                self.is_forklog_client &= version >= MIN_FORKLOG_FETCH_VERSION;
                self.has_fetched = true;
            }
            _ => {}
        }
    }

    pub fn get_library(&self) -> ClientLibrary {
        self.library
    }

    /// The only log that the client appends to, whatever has its name by now.
    pub fn get_bound_fork_id(&self) -> Option<TopicId> {
        self.bound_fork_id
    }

    /// `forklog-client` finds silent nodes by itself. It is also true for aiokafka until its first Fetch.
    pub fn is_forklog_client(&self) -> bool {
        self.is_forklog_client
    }

    /// Whether it repeats a group's deletion or reset after COORDINATOR_LOAD_IN_PROGRESS.
    pub fn retries_group_refusals(&self) -> bool {
        self.is_forklog_client
            || self.library == ClientLibrary::Java
            || self.franz_go_version >= Some(MIN_RETRYING_FRANZ_GO_VERSION)
    }

    /// Whether it repeats at least a refused request with this `key`.
    ///
    /// sarama's offset manager does not, and reports no error. Its OffsetCommit equals the admin client's.
    pub fn retries_group_request(&self, key: ApiKey) -> bool {
        let is_franz_go = self.franz_go_version.is_some();
        let is_sarama = self.sarama_version >= Some(MIN_RETRYING_SARAMA_VERSION);
        match key {
            ApiKey::DeleteGroups | ApiKey::OffsetDelete | ApiKey::LeaveGroup => {
                is_franz_go || is_sarama
            }
            ApiKey::OffsetCommit => is_franz_go,
            _ => false,
        }
    }

    /// kafka-python 2 hangs after any error of TxnOffsetCommit. It sends an unanswered request's offsets
    /// again, also in the next transaction, so no abort separates a delayed request from its retry.
    pub fn keeps_unanswered_offsets(&self) -> bool {
        self.has_kafka_python_client_id && !self.is_kafka_python
    }

    /// Whether it repeats OffsetDelete after a closed connection, and after no error.
    pub fn retries_offset_deletion_only_after_close(&self) -> bool {
        self.franz_go_version.is_some_and(|version| version < MIN_RETRYING_FRANZ_GO_VERSION)
    }

    /// Whether the client looks up the address of a leader that a Fetch response names without one.
    /// kafka-python raises an error instead. aiokafka's Fetch versions have no such field.
    pub fn resolves_leader_hints(&self) -> bool {
        self.has_api_versions_0
    }

    pub fn is_forklog_metadata_request(&self, metadata_version: i16) -> bool {
        self.is_forklog_client && metadata_version >= MIN_FORKLOG_METADATA_VERSION
    }

    fn is_aiokafka(&self, metadata_version: i16) -> bool {
        self.has_api_versions_0 && metadata_version < MIN_FORKLOG_METADATA_VERSION
    }

    pub fn is_aiokafka_lookup(&self, list_offsets_version: i16) -> bool {
        self.has_api_versions_0 && list_offsets_version < MIN_FORKLOG_LIST_OFFSETS_VERSION
    }

    /// A closed connection during such a request ends the client's producer.
    pub fn is_aiokafka_coordinator_lookup(&self, find_coordinator_version: i16) -> bool {
        self.has_api_versions_0 && find_coordinator_version < MIN_FORKLOG_FIND_COORDINATOR_VERSION
    }

    /// kafkajs partitions a send again after any retriable error, and then loses or repeats records.
    pub fn may_be_kafkajs(&self) -> bool {
        self.library == ClientLibrary::Other
            && !(self.has_software_name || self.has_api_versions_0 || self.is_kafka_python)
            && !self.has_kafka_python_client_id
    }

    pub fn may_be_kafkajs_producer(&self, metadata_version: i16) -> bool {
        self.may_be_kafkajs()
            && !self.has_fetched
            && metadata_version <= MAX_KAFKAJS_METADATA_VERSION
    }

    /// kafkajs connects to a leader before it adds that one's partitions, and other clients afterwards.
    /// Those that send this version also send a later Metadata version than kafkajs.
    pub fn may_connect_before_additions(produce_version: i16) -> bool {
        produce_version == MAX_KAFKAJS_PRODUCE_VERSION
    }

    pub fn may_be_aiokafka_producer(&self, metadata_version: i16) -> bool {
        self.is_aiokafka(metadata_version) && !self.has_fetched
    }

    /// Whether the client can be kafkajs or aiokafka, which commit after they have dropped a batch.
    pub fn may_drop_batches(&self) -> bool {
        self.may_be_kafkajs() || self.has_api_versions_0
    }

    /// Whether the client always repeats an unanswered batch, at once and with no duplicate, when the
    /// connection ends after a response. aiokafka does. librdkafka and Java fail it with `retries=0`,
    /// kafka-python discards that response, and kafkajs renumbers retries.
    pub fn tolerates_produce_shutdown(&self) -> bool {
        self.library == ClientLibrary::Other && self.has_api_versions_0 && !self.is_kafka_python
    }

    /// Whether the client sends the parts of a batch that MESSAGE_TOO_LARGE has refused.
    pub fn splits_large_batches(&self) -> bool {
        self.library == ClientLibrary::Java || self.is_kafka_python
    }

    /// Whether the client can take CORRUPT_MESSAGE for final, as aiokafka and kafka-python do.
    pub fn drops_corrupt_batches(&self) -> bool {
        self.library == ClientLibrary::Other
    }

    /// Whether a sequence error makes the client start an epoch, and report the commit of the
    /// transaction that this aborts as successful.
    pub fn hides_sequence_errors(&self) -> bool {
        self.is_kafka_python
    }

    pub fn may_be_aiokafka_consumer(&self, metadata_version: i16, client_id: &str) -> bool {
        self.is_aiokafka(metadata_version) && !client_id.starts_with(AIOKAFKA_PRODUCER_PREFIX)
    }

    /// aiokafka fails the batches of a partition that has no leader for `request_timeout_ms`, and then
    /// commits their transaction.
    pub fn expires_batches(&self, produce_version: i16) -> bool {
        self.has_api_versions_0 && !Self::starts_new_epochs(produce_version)
    }

    /// See [`Self::expires_batches`].
    pub fn may_commit_expired_batches(&self, end_txn_version: i16) -> bool {
        self.has_api_versions_0 && end_txn_version <= MAX_AIOKAFKA_END_TXN_VERSION
    }

    /// kafkajs omits a batch from its retry if the partition's new leader has already answered a part
    /// of that send, and then commits.
    pub fn may_omit_batches(&self, end_txn_version: i16, client_id: &str) -> bool {
        self.may_be_kafkajs()
            && end_txn_version <= MAX_KAFKAJS_END_TXN_VERSION
            && client_id != SARAMA_CLIENT_ID
    }

    /// Whether [`Self::may_omit_batches`] holds for the commit that follows such a Produce request.
    pub fn has_checked_commit(&self, produce_version: i16, client_id: &str) -> bool {
        produce_version <= MAX_KAFKAJS_PRODUCE_VERSION
            && self.may_omit_batches(MAX_KAFKAJS_END_TXN_VERSION, client_id)
    }

    pub fn may_be_librdkafka_producer(&self) -> bool {
        self.library == ClientLibrary::Librdkafka && !self.has_fetched
    }

    /// Whether the client forgets the partitions of a name that has an error in a Metadata response.
    pub fn forgets_partitions_after_error(&self, metadata_version: i16) -> bool {
        self.library == ClientLibrary::Java
            || self.is_kafka_python
            || self.is_aiokafka(metadata_version)
    }

    /// Whether the client sends one partition in a Produce request, and identifies brokers only by ID.
    pub fn accepts_broker_aliases(&self) -> bool {
        self.librdkafka_version >= Some(MIN_ALIAS_LIBRDKAFKA_VERSION)
    }

    /// Whether UNKNOWN_PRODUCER_ID in the response to an abort makes the client start an epoch, and
    /// then report the abort as successful.
    pub fn bumps_epoch_on_abort_error(&self) -> bool {
        self.librdkafka_version >= Some(MIN_EPOCH_BUMP_LIBRDKAFKA_VERSION)
    }

    /// Whether a consumer without `client.rack` moves to the replica that a Fetch response prefers.
    pub fn follows_redirects(&self) -> bool {
        matches!(self.library, ClientLibrary::Java | ClientLibrary::Librdkafka)
    }

    /// Whether a consumer is known to return to the leader when its follower fails. kafkajs stays with
    /// the follower for 5 minutes, and its connections tell nothing about it.
    pub fn returns_from_followers(&self, fetch_version: i16) -> bool {
        fetch_version >= MIN_RETURNING_FETCH_VERSION
            || self.has_software_name
            || self.has_api_versions_0
    }

    /// Whether a producer starts a new epoch when it gives up on a batch. aiokafka, kafkajs and old
    /// releases of sarama do not, and would never get past the gap.
    pub fn starts_new_epochs(produce_version: i16) -> bool {
        produce_version >= MIN_EPOCH_STARTING_PRODUCE_VERSION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn software_fields_select_the_library_and_the_bound_fork() {
        use ClientLibrary::*;
        for (name, version, client_id, library, fork_id, forgets_partitions) in [
            ("apache-kafka-java", "4.0.0", "rdkafka", Java, None, true),
            ("kafka-python", "fork-7", "", Other, None, true),
            ("sarama", "1.45.0", "", Sarama, None, false),
            ("confluent-kafka-go", "2.8.0", "", Librdkafka, None, false),
            ("", "", "rdkafka", Librdkafka, None, false),
            ("forklog-python", "fork-7", "", Librdkafka, Some(7), false),
        ] {
            let mut profile = ClientProfile::default();
            profile.record_software(name, version, client_id);
            assert!(profile.get_library() == library, "{name}");
            assert_eq!(profile.get_bound_fork_id(), fork_id, "{name}");
            assert_eq!(profile.forgets_partitions_after_error(12), forgets_partitions, "{name}");
        }
    }

    #[test]
    fn only_recent_librdkafka_accepts_broker_aliases() {
        for (name, version, expected) in [
            ("librdkafka", "2.11.0", true),
            ("librdkafka", "2.8.0", false),
            ("confluent-kafka-python", "2.16.2-rdkafka-2.16.0", true),
            ("confluent-kafka-python", "2.16.2-rdkafka-2.3.0", false),
            ("apache-kafka-java", "4.3.1", false),
        ] {
            let mut profile = ClientProfile::default();
            profile.record_software(name, version, "");
            assert_eq!(profile.accepts_broker_aliases(), expected, "{name} {version}");
        }
    }

    #[test]
    fn only_recent_franz_go_retries_group_refusals() {
        for (name, version, expected) in [
            ("kgo", "v1.22.5", true),
            ("kgo", "v1.23.0", true),
            ("kgo", "v1.22.4", false),
            ("kgo", "v1.22.5-0.20261202000000-0123456789ab", false),
            ("kgo", "unknown", false),
            ("sarama", "v1.62.0", false),
        ] {
            let mut profile = ClientProfile::default();
            profile.record_software(name, version, "");
            assert_eq!(profile.retries_group_refusals(), expected, "{name} {version}");
        }
    }

    #[test]
    fn versions_distinguish_aiokafka_from_forklog_client() {
        let mut profile = ClientProfile::default();
        profile.record_request(ApiKey::ApiVersions, 0);
        profile.record_request(ApiKey::Fetch, 16);
        assert!(profile.is_forklog_metadata_request(12) && !profile.is_forklog_metadata_request(5));
        profile.record_request(ApiKey::Fetch, 11);
        assert!(!profile.is_forklog_client());
        assert!(profile.is_aiokafka_lookup(5) && !profile.is_aiokafka_lookup(6));
        assert!(profile.may_be_aiokafka_consumer(5, "aiokafka-0.12.0"));
        assert!(!profile.may_be_aiokafka_consumer(5, "aiokafka-producer-1"));
    }
}
