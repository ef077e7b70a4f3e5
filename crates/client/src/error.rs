//! Errors, classified by what the caller can conclude and do next.

use std::time::Duration;

use forklog_api::AdminError;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::protocol::StrBytes;
use forklog_kafka::records::BatchError;

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

/// Why an operation failed. [`is_outcome_unknown`](Self::is_outcome_unknown) and
/// [`is_retriable`](Self::is_retriable) classify it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// A broker answered with a Kafka error code.
    #[error("{}", format_broker_error(*.code, .message.as_deref()))]
    Broker { code: ResponseError, message: Option<String> },
    /// A node refused an [`AdminRequest`](forklog_api::AdminRequest).
    #[error(transparent)]
    Admin(#[from] AdminError),
    /// There was no connection, so the request was not sent.
    #[error("cannot reach {address}: {reason}")]
    Unreachable { address: String, reason: String },
    /// The connection closed while the request was outstanding.
    #[error("lost the connection to {address}: {reason}")]
    Disconnected { address: String, reason: String },
    #[error("no response from {address} within {timeout:?}")]
    TimedOut { address: String, timeout: Duration },
    #[error("malformed response: {0}")]
    MalformedResponse(String),
    #[error("invalid record batch: {0}")]
    InvalidBatch(#[from] BatchError),
    /// The request was not sent, and a retry would fail too.
    #[error("{0}")]
    InvalidRequest(String),
    /// The producer or consumer was dropped before the operation completed.
    #[error("the client was closed before the operation completed")]
    Closed,
    /// The last error of an operation, an earlier attempt of which may have taken effect.
    #[error("{0} (an earlier attempt may have taken effect)")]
    AfterUnknownOutcome(Box<ClientError>),
}

impl ClientError {
    /// Returns the Kafka error code, if a broker sent one.
    pub fn get_code(&self) -> Option<ResponseError> {
        match self {
            Self::Broker { code, .. } => Some(*code),
            Self::AfterUnknownOutcome(error) => error.get_code(),
            _ => None,
        }
    }

    /// Returns `true` if the request may have taken effect, now or later, and `false` for a
    /// definite refusal.
    ///
    /// `NotLeaderOrFollower` and `KafkaStorageError` count as unknown, because a Kafka leader also
    /// sends them for a batch that it has already appended to its own log.
    pub fn is_outcome_unknown(&self) -> bool {
        use ResponseError::*;
        match self {
            Self::Broker { code, .. } => matches!(
                code,
                RequestTimedOut
                    | NotEnoughReplicasAfterAppend
                    | NotLeaderOrFollower
                    | KafkaStorageError
                    | NetworkException
                    | UnknownServerError
            ),
            Self::Admin(error) => error.kind.is_retriable(),
            Self::Unreachable { .. } | Self::InvalidRequest(_) | Self::InvalidBatch(_) => false,
            Self::Disconnected { .. }
            | Self::TimedOut { .. }
            | Self::MalformedResponse(_)
            | Self::Closed
            | Self::AfterUnknownOutcome(_) => true,
        }
    }

    /// Returns whether the same request can succeed later. For Kafka error codes, this is the
    /// protocol's classification, which includes `UnknownTopicOrPartition`.
    pub fn is_retriable(&self) -> bool {
        match self {
            Self::Broker { code, .. } => code.is_retriable(),
            Self::Admin(error) => error.kind.is_retriable(),
            Self::Unreachable { .. } | Self::Disconnected { .. } | Self::TimedOut { .. } => true,
            Self::AfterUnknownOutcome(error) => error.is_retriable(),
            Self::MalformedResponse(_)
            | Self::InvalidBatch(_)
            | Self::InvalidRequest(_)
            | Self::Closed => false,
        }
    }

    pub fn is_unknown_topic(&self) -> bool {
        self.get_code() == Some(ResponseError::UnknownTopicOrPartition)
    }

    pub(crate) fn from_code(code: ResponseError, message: String) -> Self {
        Self::Broker { code, message: Some(message) }
    }

    pub(crate) fn from_missing_entry(name: impl std::fmt::Display) -> Self {
        Self::MalformedResponse(format!("no entry for {name}"))
    }

    /// Prevents a refusal of the last attempt from being taken for a refusal of all attempts.
    pub(crate) fn with_earlier_outcome(self, was_outcome_unknown: bool) -> Self {
        if was_outcome_unknown && !self.is_outcome_unknown() {
            return Self::AfterUnknownOutcome(Box::new(self));
        }
        self
    }
}

/// Converts the error code and message of a response to a result.
pub fn check_error_code(code: i16, message: Option<&StrBytes>) -> Result<()> {
    let Some(code) = ResponseError::try_from_code(code) else { return Ok(()) };
    let message = message.filter(|message| !message.is_empty()).map(StrBytes::to_string);
    Err(ClientError::Broker { code, message })
}

fn format_broker_error(code: ResponseError, message: Option<&str>) -> String {
    match message {
        Some(message) => format!("{message} ({code})"),
        None => format!("{code} (Kafka error {})", code.code()),
    }
}
