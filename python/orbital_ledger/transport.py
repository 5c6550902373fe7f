"""Authenticated HTTP requests. Nothing that they return is verified yet."""

import ipaddress
import json
import ssl
import time
from collections.abc import Callable, Iterator
from typing import Any

import httpx

from .errors import ApiError

RETRY_DELAY_S = 0.25

Json = dict[str, Any]


def create_http_client(url: str, timeout_s: float, tls: ssl.SSLContext | None) -> httpx.Client:
    """The environment's proxy is used only for HTTPS to another host, where it cannot read the token."""
    address = httpx.URL(url)
    is_direct = address.scheme != "https" or _is_loopback(address.host)
    # With an explicit transport, httpx ignores the proxy variables but still reads SSL_CERT_FILE.
    transport = httpx.HTTPTransport(verify=tls or True) if is_direct else None
    return httpx.Client(base_url=url, timeout=timeout_s, verify=tls or True, transport=transport)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.rstrip(".").rpartition(".")[2] == "localhost"


class Transport:
    def __init__(self, http: httpx.Client, create_token: Callable[[], str], timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self._http = http
        self._create_token = create_token

    def send_request(self, method: str, path: str, parameters: Json | None = None, **body: Any) -> Json:
        """Repeat the identical request through temporary failures until the timeout. Every request is idempotent."""
        deadline = time.monotonic() + self.timeout_s
        while True:
            try:
                return self.send_request_once(method, path, parameters, **body)
            except (httpx.TransportError, ApiError) as error:
                if not is_temporary(error) or time.monotonic() >= deadline:
                    raise
            time.sleep(RETRY_DELAY_S)

    def send_request_once(self, method: str, path: str, parameters: Json | None = None, **body: Any) -> Json:
        response = self._http.request(method, path, **self._create_options(parameters or {}), **body)
        _check_response(response)
        answer: Json = response.json()
        return answer

    def read_events(self, path: str, parameters: Json) -> Iterator[tuple[str, str, Any]]:
        """Yield the name, the identifier and the data of each server-sent event. Without data, that is None."""
        with self._http.stream("GET", path, **self._create_options(parameters)) as response:
            _check_response(response)
            fields: dict[str, str] = {}
            for line in response.iter_lines():
                field, _, value = line.partition(": ")
                fields[field] = value
                if not line:
                    if "data" in fields or "id" in fields:
                        yield fields.get("event", ""), fields.get("id", ""), json.loads(fields.get("data", "null"))
                    fields = {}

    def _create_options(self, parameters: Json) -> Json:
        return {
            # An empty dictionary would replace the query in the request's path.
            "params": {name: str(value) for name, value in parameters.items() if value is not None} or None,
            "headers": {"Authorization": f"Bearer {self._create_token()}"},
        }


def is_temporary(error: httpx.TransportError | ApiError) -> bool:
    return not isinstance(error, ApiError) or error.code == "retry"


def _check_response(response: httpx.Response) -> None:
    if response.is_success:
        return
    response.read()
    if response.headers.get("content-type") != "application/json":
        raise ApiError("retry" if response.is_server_error else "http-error", f"HTTP status {response.status_code}")
    raise ApiError(response.json()["code"], response.json()["message"])
