"""Converts between the JSON form of protocol values and their borsh encoding, by schema.

Encoding is strict, so that a verified hash covers everything that the JSON form says.
"""

from collections.abc import Callable
from dataclasses import dataclass
from io import BytesIO
from typing import Any

from .errors import require


@dataclass(frozen=True)
class Schema:
    encode: Callable[[Any], bytes]
    read: Callable[[BytesIO], Any]

    def decode(self, data: bytes) -> Any:
        stream = BytesIO(data)
        value = self.read(stream)
        require(stream.tell() == len(data), "encoding has trailing bytes")
        return value


def _read_bytes(stream: BytesIO, length: int) -> bytes:
    data = stream.read(length)
    require(len(data) == length, "encoding ends early")
    return data


def define_integer(byte_count: int) -> Schema:
    def encode(value: int) -> bytes:
        if type(value) is not int or not 0 <= value < 1 << 8 * byte_count:
            raise ValueError(f"{value!r} is not an unsigned integer of {8 * byte_count} bits")
        return value.to_bytes(byte_count, "little")

    return Schema(encode, lambda stream: int.from_bytes(_read_bytes(stream, byte_count), "little"))


U8, U16, U32, U64 = map(define_integer, (1, 2, 4, 8))


def define_hex(byte_count: int) -> Schema:
    def encode(text: str) -> bytes:
        if len(text) != 2 * byte_count or len(data := bytes.fromhex(text)) != byte_count:
            raise ValueError(f"{text!r} is not {byte_count} bytes in hexadecimal")
        return data

    return Schema(encode, lambda stream: _read_bytes(stream, byte_count).hex())


def _define_sized(to_bytes: Callable[[str], bytes], from_bytes: Callable[[bytes], str]) -> Schema:
    return Schema(
        lambda text: U32.encode(len(data := to_bytes(text))) + data,
        lambda stream: from_bytes(_read_bytes(stream, U32.read(stream))),
    )


HEX = _define_sized(bytes.fromhex, bytes.hex)
STRING = _define_sized(str.encode, bytes.decode)


def define_choice(*names: Any) -> Schema:
    """An enum whose variants have no fields."""

    def encode_name(name: Any) -> bytes:
        if name not in names:
            raise ValueError(f"{name!r} is not one of {list(names)}")
        return U8.encode(names.index(name))

    return Schema(encode_name, lambda stream: names[U8.read(stream)])


BOOL = define_choice(False, True)


def define_option(item: Schema) -> Schema:
    return Schema(
        lambda value: b"\0" if value is None else b"\1" + item.encode(value),
        lambda stream: item.read(stream) if BOOL.read(stream) else None,
    )


def define_list(item: Schema) -> Schema:
    return Schema(
        lambda values: U32.encode(len(values)) + b"".join(map(item.encode, values)),
        lambda stream: [item.read(stream) for _ in range(U32.read(stream))],
    )


def define_tuple(*items: Schema) -> Schema:
    return Schema(
        lambda values: b"".join(item.encode(value) for item, value in zip(items, values, strict=True)),
        lambda stream: [item.read(stream) for item in items],
    )


def define_map(key: Schema, value: Schema) -> Schema:
    """A map whose keys are integers, which JSON spells as strings."""
    pairs = define_list(define_tuple(key, value))
    return Schema(
        lambda mapping: pairs.encode([(number, mapping[str(number)]) for number in sorted(map(int, mapping))]),
        lambda stream: {str(number): item for number, item in pairs.read(stream)},
    )


def define_struct(**fields: Schema) -> Schema:
    def encode(value: dict[str, Any]) -> bytes:
        if value.keys() != fields.keys():
            raise ValueError(f"object has fields {sorted(value)}, expected {sorted(fields)}")
        return b"".join(field.encode(value[name]) for name, field in fields.items())

    return Schema(encode, lambda stream: {name: field.read(stream) for name, field in fields.items()})


def define_tagged(tag_field: str, variants: dict[str, Schema]) -> Schema:
    """An enum whose JSON form is the variant's object with the variant's name in tag_field."""
    tag = define_choice(*variants)

    def encode(value: dict[str, Any]) -> bytes:
        fields = {name: item for name, item in value.items() if name != tag_field}
        return tag.encode(value[tag_field]) + variants[value[tag_field]].encode(fields)

    return Schema(encode, lambda stream: {tag_field: (name := tag.read(stream)), **variants[name].read(stream)})
