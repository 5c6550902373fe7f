"""Packets by name, decoded orders and campaigns. The dictionary is verified from genesis, and is applied locally."""

import json
import os
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from . import _native
from .errors import ApiError
from .text_files import read_text_file
from .transport import Json, Transport


@dataclass(frozen=True)
class OrderReview:
    # The signed fields, such as "satellite", "reason" and "owner".
    order: Json
    # The packet's "result", "name", "arguments" and "text". None for an action that is not a packet.
    decoded: Json | None
    # The server's unproven account: "class" and "forecast", and once the order is logged, "stage" and "signers".
    report: Json


@dataclass(frozen=True)
class Campaign:
    # A hash over all orders.
    id: str
    name: str
    commands: list[OrderReview] = field(repr=False)
    # As in CommandStatus, for "approve" and "cancel".
    actions: Json = field(default_factory=dict, repr=False)


class OrderCodec:
    def __init__(self, transport: Transport, genesis: _native.Genesis, verifier: _native.Verifier) -> None:
        self._transport = transport
        self._verifier = verifier
        self._native = _native.OrderCodec(genesis)

    def refresh_head(self) -> int:
        """Return the server's mission time."""
        head = self._transport.send_request("GET", "v1/head")
        self._native.update_head(self._verifier, bytes.fromhex(head["snapshot_hex"]))
        return int(head["time_ms"])

    def get_dictionary_digest(self) -> str | None:
        return self._native.get_dictionary_digest()

    def encode_packet(self, name: str, arguments: Json) -> bytes:
        self._native.load_dictionaries("[]", self._download_dictionary)
        return self._native.encode_packet(name, json.dumps(arguments, default=_format_argument, allow_nan=False))

    def decode_orders(self, orders: list[Json]) -> list[Json | None]:
        self.refresh_head()
        self._native.load_dictionaries(json.dumps(orders), self._download_dictionary)
        return [json.loads(self._native.decode_order(json.dumps(order))) for order in orders]

    def compute_window_end(self, order: Json, has_default_window: bool, now_ms: int) -> int:
        """Return a not_after that leaves time to start at execute_at. Raise ValueError if the order cannot start."""
        return self._native.compute_window_end(json.dumps(order), has_default_window, now_ms)

    def check_limits(self, order: Json) -> None:
        self.refresh_head()
        self._native.check_limits(json.dumps(order))

    def draft_campaign(self, path: str | os.PathLike[str], owner: int) -> tuple[list[Json], list[bytes]]:
        """Return the orders of a campaign file, and the images that they load."""
        file, images, now_ms = Path(path), [], self.refresh_head()

        def read_image(name: str) -> bytes:
            images.append((file.parent / name).read_bytes())
            return images[-1]

        self._native.load_dictionaries("[]", self._download_dictionary)
        text = read_text_file(file)
        names_table = self._transport.send_request("GET", "v1/names")["table_csv"]
        return json.loads(self._native.draft_campaign(file.name, text, names_table, owner, now_ms, read_image)), images

    def sign_orders(self, genesis: _native.Genesis, key: _native.SigningKey, principal: int, orders: list[Json]) -> str:
        """Return the JSON of the signed entries. Consecutive routine packets for one satellite share a signature."""
        return self._native.sign_orders(genesis, key, principal, json.dumps(orders))

    def _download_dictionary(self, digest: str) -> str | None:
        try:
            return str(self._transport.send_request("GET", f"v1/dictionaries/{digest}")["text"])
        except ApiError:
            return None


def _format_argument(value: object) -> str | Json:
    if isinstance(value, bytes):
        # Only a binary argument takes this form. Any other would read plain digits as its text or number.
        return {"$hex": value.hex()}
    if isinstance(value, datetime):
        return value.isoformat()
    raise TypeError(f"an argument cannot have type {type(value).__name__}")
