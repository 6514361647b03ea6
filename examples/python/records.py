"""Edits, reads and deletes an allergy list through the gateway.

Usage: python3 records.py GATEWAY_URL TOKEN_FILE
"""

from __future__ import annotations

import base64
import json
import sys
import uuid
from pathlib import Path
from typing import Any, NamedTuple
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import HTTPRedirectHandler, ProxyHandler, Request, build_opener

TIMEOUT_SECONDS: float = 15.0  # longer than the gateway's own timeout
RECORDS_PREFIX: str = "/v1/records/"


class Response(NamedTuple):
    body: bytes
    etag: str


class GatewayError(Exception):
    """An error response. If code is "outcome_unknown", the write may still take effect."""

    def __init__(self, problem: dict[str, Any]) -> None:
        self.code: str = problem["code"]
        super().__init__(f"{self.code}: {problem.get('detail', '')}")


class RedirectRefuser(HTTPRedirectHandler):
    """Makes a redirect an HTTPError. The gateway sends none, and the target would receive the token."""

    def redirect_request(self, *_arguments: Any, **_keywords: Any) -> None:
        return None


class Gateway:
    """A client of the gateway. None means that a record does not exist; an outage raises."""

    def __init__(self, url: str, token: str) -> None:
        self._url = url.rstrip("/")
        self._token = token
        # Patient data must not pass through the environment's proxy.
        self._opener = build_opener(ProxyHandler({}), RedirectRefuser)

    def get_record(self, key: str) -> Response | None:
        try:
            return self._call_record("GET", key, {})
        except GatewayError as error:
            if error.code == "not_found":
                return None
            raise

    def get_records(self, keys: list[str]) -> dict[str, bytes | None]:
        body = json.dumps({"keys": keys}).encode()
        response = self._send_request("POST", "/v1/batch-read", {"Content-Type": "application/json"}, body)
        return {result["key"]: decode_batch_result(result) for result in json.loads(response.body)["records"]}

    def get_json(self, path: str) -> dict[str, Any]:
        document: dict[str, Any] = json.loads(self._send_request("GET", path, {}).body)
        return document

    def create_record(self, key: str, value: bytes) -> None:
        """Does nothing if the record exists."""
        try:
            self._call_record("PUT", key, {"If-None-Match": "*"}, value)
        except GatewayError as error:
            if error.code != "precondition_failed":
                raise

    def patch_record(self, key: str, operations: list[dict[str, Any]]) -> None:
        """Applies a JSON Patch, and keeps whatever other writers change at the same time."""
        headers = {"Content-Type": "application/json-patch+json"}
        self._call_record("PATCH", key, headers, json.dumps(operations).encode())

    def delete_record(self, key: str, expected_etag: str) -> None:
        self._call_record("DELETE", key, {"If-Match": expected_etag})

    def _call_record(self, method: str, key: str, headers: dict[str, str], body: bytes | None = None) -> Response:
        """Adds the headers by which the gateway notices a changed path, or a repeated write."""
        encoded_key = quote(key, safe="")
        headers = {"Maskstore-Key": encoded_key, **headers}
        if method != "GET":
            headers["Idempotency-Key"] = str(uuid.uuid4())
        return self._send_request(method, RECORDS_PREFIX + encoded_key, headers, body)

    def _send_request(self, method: str, path: str, headers: dict[str, str], body: bytes | None = None) -> Response:
        request = Request(self._url + path, body, {"Authorization": f"Bearer {self._token}", **headers}, method=method)
        try:
            with self._opener.open(request, timeout=TIMEOUT_SECONDS) as response:
                header = "Maskstore-Writer" if response.status == 200 else "ETag"  # A proxy's page may have an ETag.
                if path.startswith(RECORDS_PREFIX) and header not in response.headers:
                    raise OSError(f"status {response.status} without {header}, expected a response of the gateway")
                return Response(response.read(), response.headers.get("ETag", ""))
        except HTTPError as error:
            if error.headers.get_content_type() == "application/problem+json":
                raise GatewayError(json.load(error)) from None
            raise


def decode_batch_result(result: dict[str, Any]) -> bytes | None:
    if result["status"] == 200:
        return base64.b64decode(result["value"])
    if result["code"] == "not_found":
        return None
    raise GatewayError(result)


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    gateway = Gateway(sys.argv[1], Path(sys.argv[2]).read_text().strip())
    key = "Patient/1042/AllergyIntolerance"
    gateway.create_record(key, b'{"allergies":[]}')
    for allergy in ("penicillin", "latex"):
        gateway.patch_record(key, [{"op": "add", "path": "/allergies/-", "value": allergy}])
    print(gateway.get_records([key, "Patient/1042/MedicationRequest"]))
    if record := gateway.get_record(key):
        print(record.body.decode())
        gateway.delete_record(key, record.etag)
    print("after delete:", gateway.get_record(key))


if __name__ == "__main__":
    main()
