"""The exceptions, which are the same for Kafka and HTTP requests."""

from confluent_kafka import KafkaError

from forklog.models import PromotionReport


class ForklogError(Exception):
    """The base of all errors. It is raised itself when a limit or a policy refuses a request."""


class InvalidArgumentError(ForklogError, ValueError):
    """An argument is malformed or out of range. A retry fails again."""


class NotFoundError(ForklogError):
    """The name was never created, was dropped, or its lease has ended."""


class AlreadyExistsError(ForklogError):
    """A topic, a branch or a fork has the name."""


class PermissionDeniedError(ForklogError):
    """The credential is wrong, or its principal lacks a permission."""


class UnavailableError(ForklogError):
    """The cluster did not answer within the timeout. The operation may have taken effect."""


class DeliveryError(ForklogError):
    """Appended records were not acknowledged. `__cause__` is the first record's error."""


class PromotionError(ForklogError):
    """A promotion was refused, or did not finish. `report` has the state of each partition."""

    def __init__(self, report: PromotionReport) -> None:
        super().__init__(report)
        self.report = report

    def __str__(self) -> str:
        return self.report.message


_TYPES_BY_HTTP_CODE: dict[str, type[ForklogError]] = {
    "invalid_argument": InvalidArgumentError,
    "out_of_range": InvalidArgumentError,
    "too_large": InvalidArgumentError,
    "not_found": NotFoundError,
    "already_exists": AlreadyExistsError,
    "unauthenticated": PermissionDeniedError,
    "forbidden": PermissionDeniedError,
    "throttled": UnavailableError,
    "unavailable": UnavailableError,
}
_TYPES_BY_KAFKA_CODE: dict[int, type[ForklogError]] = {
    KafkaError._INVALID_ARG: InvalidArgumentError,
    KafkaError._UNKNOWN_PARTITION: InvalidArgumentError,
    KafkaError._AUTO_OFFSET_RESET: InvalidArgumentError,
    KafkaError.MSG_SIZE_TOO_LARGE: InvalidArgumentError,
    KafkaError._UNKNOWN_TOPIC: NotFoundError,
    KafkaError.UNKNOWN_TOPIC_OR_PART: NotFoundError,
    KafkaError.UNKNOWN_TOPIC_ID: NotFoundError,
    KafkaError._AUTHENTICATION: PermissionDeniedError,
    KafkaError._SSL: PermissionDeniedError,
    KafkaError.TOPIC_AUTHORIZATION_FAILED: PermissionDeniedError,
    KafkaError._ALL_BROKERS_DOWN: UnavailableError,
    KafkaError._MSG_TIMED_OUT: UnavailableError,
    KafkaError._TIMED_OUT: UnavailableError,
    KafkaError._TRANSPORT: UnavailableError,
}


def convert_http_error(code: str, message: str) -> ForklogError:
    return _TYPES_BY_HTTP_CODE.get(code, ForklogError)(message)


def convert_kafka_error(error: KafkaError, subject: str) -> ForklogError:
    return _TYPES_BY_KAFKA_CODE.get(error.code(), ForklogError)(f"{subject}: {error.str()}")
