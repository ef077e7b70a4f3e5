"""Converts arguments to the values of the HTTP API, and its JSON to models."""

import base64
import dataclasses
import functools
import math
import re
import typing
from collections.abc import Iterable, Mapping
from datetime import datetime, timedelta, timezone
from typing import Any, TypeVar

from forklog.errors import InvalidArgumentError
from forklog.models import Record

T = TypeVar("T")

# Epoch milliseconds, an aware datetime, RFC 3339, or a time before now such as "-2h".
Time = int | datetime | str
# A timedelta, or a text such as "90s" or "1h30m".
Duration = timedelta | str
# Indexes, or a text such as "0-9,42".
Partitions = Iterable[int] | str
Headers = Mapping[str, bytes | str | None] | Iterable[tuple[str, bytes | str | None]]

_EPOCH = datetime.fromtimestamp(0, timezone.utc)
_MILLISECOND = timedelta(milliseconds=1)
_UNIT_MS = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
_DURATION_TERM = re.compile(r"([0-9]+) *(ms|s|m|h|d) *")


def encode_time(time: Time | None) -> str | None:
    """A text stays unparsed, so that the cluster's clock decides what "-2h" means."""
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            raise InvalidArgumentError(f"the datetime {time} has no time zone")
        return str(math.ceil((time - _EPOCH) / _MILLISECOND))
    return None if time is None else str(time)


def encode_duration_ms(duration: Duration | None) -> int | None:
    """The text "never" gives -1."""
    if duration is None:
        return None
    if duration == "never":
        return -1
    if isinstance(duration, timedelta) and duration >= timedelta():
        return duration // _MILLISECOND
    if isinstance(duration, str) and re.fullmatch(f"(?:{_DURATION_TERM.pattern})+", duration):
        return sum(int(count) * _UNIT_MS[unit] for count, unit in _DURATION_TERM.findall(duration))
    raise InvalidArgumentError(
        f"expected a non-negative timedelta or a text such as '1h30m', but got {duration!r}"
    )


def encode_partitions(partitions: Partitions | None) -> str | None:
    if partitions is None or isinstance(partitions, str):
        return partitions
    return ",".join(map(str, partitions))


def encode_bytes(value: bytes | str) -> bytes:
    return value.encode() if isinstance(value, str) else value


def encode_blob(content: bytes | str | None) -> object:
    if isinstance(content, bytes):
        return {"base64": base64.b64encode(content).decode()}
    return content


def list_headers(headers: Headers) -> list[tuple[str, bytes | str | None]]:
    pairs = list(headers.items() if isinstance(headers, Mapping) else headers)
    for pair in pairs:
        # A text of two characters would be unpacked as a name and a value.
        if isinstance(pair, str):
            raise InvalidArgumentError(f"headers must have (name, value) pairs, but has {pair!r}")
    return pairs


def encode_new_record(record: Mapping[str, Any]) -> dict[str, Any]:
    """A missing field stays missing. The server checks the names and the types."""
    fields = dict(record)
    for name in fields.keys() & {"key", "value"}:
        fields[name] = encode_blob(fields[name])
    if (headers := fields.pop("headers", None)) is not None:
        pairs = list_headers(headers)
        fields["headers"] = [{"key": key, "value": encode_blob(value)} for key, value in pairs]
    return fields


def encode_edits(edits: Iterable[Mapping[str, Any]]) -> dict[str, Any]:
    """Returns the field `edits` of a request, or no field if there is no edit."""
    items = [dict(edit) for edit in edits]
    for item in items:
        if isinstance(item.get("record"), Mapping):
            item["record"] = encode_new_record(item["record"])
    return {"edits": items} if items else {}


def _decode_blob(blob: Any) -> bytes:
    return blob.encode() if isinstance(blob, str) else base64.b64decode(blob["base64"])


def decode_row(row: list[Any]) -> tuple[Any, ...]:
    return tuple(_decode_blob(cell) if isinstance(cell, dict) else cell for cell in row)


def _decode_optional_blob(blob: Any) -> bytes | None:
    return None if blob is None else _decode_blob(blob)


def decode_record(item: dict[str, Any]) -> Record:
    headers = [
        (_decode_blob(entry["key"]).decode(errors="replace"), _decode_optional_blob(entry["value"]))
        for entry in item["headers"]
    ]
    key, value = _decode_optional_blob(item["key"]), _decode_optional_blob(item["value"])
    return Record(item["partition"], item["offset"], item["timestamp_ms"], key, value, headers)


def decode_model(model: type[T], item: Any) -> T:
    """Ignores fields that a later server adds, and defaults those that an earlier one lacks."""
    return typing.cast(T, _get_decoder(typing.cast(Any, model))(item))


@functools.cache
def _get_decoder(annotation: Any) -> typing.Callable[[Any], Any]:
    arguments = typing.get_args(annotation)
    if annotation is Record:
        return decode_record
    if annotation is bytes:
        return _decode_blob
    if dataclasses.is_dataclass(annotation):
        model: Any = annotation
        decoders = [(key, _get_decoder(hint)) for key, hint in typing.get_type_hints(model).items()]
        return lambda item: model(
            **{name: decode(item[name]) for name, decode in decoders if name in item}
        )
    if typing.get_origin(annotation) is list:
        decode_element = _get_decoder(arguments[0])
        return lambda items: list(map(decode_element, items))
    if type(None) in arguments:
        decode_present = _get_decoder(arguments[0])
        return lambda item: None if item is None else decode_present(item)
    return lambda item: item
