"""Reads, writes, patches, watches and lists records through the gateways and the command."""

import base64
import datetime
import hashlib
import json
import subprocess
import threading
import time
from collections.abc import Callable

from caller import Caller, Load
from calls import NEVER_WRITTEN_ETAG, Call, Outcome
from cluster import Connection, Response

CHART_TYPES = ["CarePlan", "Encounter", "Goal"]
HOT_KEYS = ["hot/blind", "hot/edited", *(f"Patient/listed/{name}" for name in CHART_TYPES)]
COLD_KEYS = [f"cold/{number}" for number in range(1500)]
VALUE_SIZES = [0, 0, 0, 300, 300, 2000, 2000, 2000, 9000, 70_000]
COMMAND_OUTCOMES: dict[int, Outcome] = {0: "ok", 4: "refused", 5: "unknown", 6: "conflict"}
LIST_PERIOD_SECONDS = 4


def hash_value(value: bytes) -> str:
    return hashlib.sha256(value).hexdigest()[:16]


def parse_time(text: str) -> float:
    """Converts a time of the wall clock to one of the monotonic clock."""
    return datetime.datetime.fromisoformat(text).timestamp() - time.time() + time.monotonic()


class RecordLoad:
    def __init__(self, load: Load) -> None:
        self.load = load
        self.latest: dict[str, tuple[str, bool]] = {}  # an ETag that some caller has got, and whether it names a value
        self.created_lists: set[str] = set()

    def draw_key(self, caller: Caller) -> str:
        return caller.random.choice(caller.random.choice([HOT_KEYS, COLD_KEYS[:30], COLD_KEYS]))

    def record_read(self, key: str, start: float, route: str, exists: bool, etag: str = "", value: bytes | None = None, base: str = "") -> None:
        etag = etag.removeprefix("absent-")
        digest = hash_value(value) if exists and value is not None else ""
        self.load.calls.append(Call("register", key, "read", start, time.monotonic(), "ok", digest, etag, base, exists, route=route))
        if etag:
            self.latest[key] = etag, exists

    def format_etag(self, etag: str, exists: bool) -> str:
        return f'"{etag}"' if exists else f'"absent-{etag}"'

    def read_record(self, caller: Caller, key: str, route: str = "GET") -> bool:
        headers = {"If-None-Match": self.format_etag(*self.latest[key])} if route == "conditional GET" and key in self.latest else {}
        start = time.monotonic()
        response = caller.send_request("HEAD" if route == "HEAD" else "GET", "/v1/records/" + key, None, headers)
        if response.status not in (200, 304, 404):
            caller.record_read_failure("register", key, start, route, response)
            return False
        value = response.body if response.status == 200 and route != "HEAD" else None
        self.record_read(key, start, route, response.status != 404, response.etag, value)
        return True

    def read_any_record(self, caller: Caller) -> None:
        self.read_record(caller, self.draw_key(caller), caller.random.choice(["GET", "GET", "HEAD", "conditional GET"]))

    def read_batch(self, caller: Caller) -> None:
        keys = [self.draw_key(caller) for _ in range(10)]
        start = time.monotonic()
        response = caller.send_request("POST", "/v1/batch-read", json.dumps({"keys": keys}).encode(), {"Content-Type": "application/json"})
        results = response.parse_json()["records"] if response.status == 200 else [{"status": response.status}] * len(keys)
        for key, result in zip(keys, results, strict=True):
            if result["status"] in (200, 404):
                self.record_read(key, start, "batch", result["status"] == 200, result["version"], base64.b64decode(result.get("value", "")))
            else:
                caller.record_read_failure("register", key, start, "batch", Response(result["status"]))

    def list_chart(self, caller: Caller) -> None:
        start = time.monotonic()
        response = caller.send_request("GET", "/v1/charts/listed")
        if response.status not in (200, 404):
            caller.record_read_failure("register", HOT_KEYS[-1], start, "chart listing", response)
            return
        listing = response.parse_json()
        versions = {record["key"]: record["version"] for record in listing.get("records", [])}
        if not versions.keys() <= set(HOT_KEYS):
            self.load.record_violation("W5", "chart listing", f"it has the keys {list(versions)}")
        for key in {f"Patient/listed/{name}" for name in CHART_TYPES} - {gap["key"] for gap in listing.get("gaps", [])}:
            self.record_read(key, start, "chart listing", key in versions, versions.get(key, ""))

    def list_prefix(self, _: Caller) -> None:
        start = time.monotonic()
        result = self.load.cluster.run_command("list", "--prefix", "cold/")
        listed = set(result.stdout.decode().split())
        if not listed <= set(COLD_KEYS):
            self.load.record_violation("W5", "list --prefix", f"it has the keys {listed - set(COLD_KEYS)}")
        for key in COLD_KEYS if result.returncode == 0 else listed:
            self.record_read(key, start, "list --prefix", key in listed)

    def create_value(self, caller: Caller) -> bytes:
        size = 1_000_000 if caller.random.random() < 0.002 else caller.random.choice(VALUE_SIZES)
        padding = bytes(size) if caller.random.random() < 0.5 else caller.random.randbytes(size)
        return self.load.create_name("value").encode() + padding

    def write_record(self, caller: Caller, key: str) -> None:
        is_conditional = key != "hot/blind" and (key == "hot/edited" or caller.random.random() < 0.5)
        if is_conditional and caller.random.random() < 0.7:
            self.read_record(caller, key, "HEAD")
        method = "DELETE" if caller.random.random() < (0.4 if key.startswith("Patient/") else 0.1) else "PUT"
        body = self.create_value(caller)
        headers = {"Idempotency-Key": self.load.create_name("request")}
        base = ""
        if is_conditional:
            base, exists = self.latest.get(key, (NEVER_WRITTEN_ETAG, False))
            headers["If-Match"] = self.format_etag(base, exists)
        route = "conditional " + method if is_conditional else method
        call = caller.send_write(
            lambda: Call("register", key, "write", 0, 0, value=hash_value(body), base=base, exists=method == "PUT", route=route),
            lambda sender: sender.send_request(method, "/v1/records/" + key, body if method == "PUT" else None, headers))
        if call.outcome == "ok" and call.etag:
            self.latest[key] = call.etag, call.exists

    def run_record_command(self, caller: Caller) -> None:
        """Each command is a new client, and its writes have no request ID."""
        cluster, key = self.load.cluster, caller.random.choice(HOT_KEYS + COLD_KEYS[:5])
        version_path = cluster.directory / self.load.create_name("version")
        start = time.monotonic()
        result = cluster.run_command("get", "-c", "workstation/client.toml", "--version-file", str(version_path), key)
        if result.returncode not in (0, 3):
            caller.record_read_failure("register", key, start, "get command", Response(503 if result.returncode == 4 else 500, "", result.stderr))
            return
        etag = version_path.read_text().strip().removeprefix("absent-")
        version_path.unlink()
        self.record_read(key, start, "get command", result.returncode == 0, etag, result.stdout)
        base = "" if key == "hot/blind" or caller.random.random() < 0.3 else etag
        body = self.create_value(caller)
        start = time.monotonic()
        result = cluster.run_command("put", "-c", "workstation/client.toml", *(["--if-version", base] if base else []), key,
                                     stdin=body, timeout_seconds=caller.random.choice([30, 30, caller.random.uniform(0.01, 0.1)]))
        outcome = COMMAND_OUTCOMES.get(result.returncode, "lost")
        self.load.calls.append(Call("register", key, "write", start, time.monotonic(), outcome, hash_value(body), base=base, route="put command"))

    def write_outside_scope(self, caller: Caller, connection: Connection) -> None:
        """The token of connection may only read hot/blind."""
        key, body = self.draw_key(caller), self.create_value(caller)
        start = time.monotonic()
        responses = [connection.send_request("PUT", "/v1/records/" + key, body, {"Idempotency-Key": self.load.create_name("request")})]
        self.load.calls.append(Call("register", key, "write", start, time.monotonic(), "refused", hash_value(body), route="forbidden PUT"))
        if key != "hot/blind":
            responses.append(connection.send_request("GET", caller.random.choice(["/v1/records/", "/v1/watch/", "/v1/history/"]) + key))
        for response in (response for response in responses if response.status not in (0, 403, 503)):
            self.load.record_violation("Z1", "forbidden request", f"{key}: status {response.status}")

    def create_watcher(self, key: str) -> Callable[[Caller], None]:
        known, exists = NEVER_WRITTEN_ETAG, False

        def poll_record(caller: Caller) -> None:
            nonlocal known, exists
            start = time.monotonic()
            response = caller.send_request("GET", "/v1/watch/" + key, None, {"If-None-Match": self.format_etag(known, exists), "Prefer": "wait=3"})
            if response.status == 304:
                self.record_read(key, start + 2, "watch", exists, known)  # Its last read is at most 2 s older than the end of the wait.
            elif response.status in (200, 404):
                self.record_read(key, start, "watch", response.status == 200, response.etag, response.body, known)
                known, exists = response.etag.removeprefix("absent-"), response.status == 200
            else:
                caller.record_read_failure("register", key, start, "watch", response)

        return poll_record

    def run_watch_command(self, caller: Caller) -> None:
        cluster, key, known = self.load.cluster, caller.random.choice(HOT_KEYS + COLD_KEYS[:5]), ""
        start = time.monotonic()
        with subprocess.Popen([cluster.binary_directory / "maskstore", "watch", "-c", "workstation/client.toml", "--json", key],
                              cwd=cluster.directory, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            threading.Timer(9, process.kill).start()
            for result in (json.loads(line) for line in process.stdout or [] if line.endswith(b"\n")):
                value = base64.b64decode(result.get("value", ""))
                self.record_read(key, start, "watch command", result["state"] == "found", result["version"], value, known)
                known = result["version"]
        if process.returncode not in (4, -9):
            self.load.record_violation("W2", "watch command", f"{key}: exit code {process.returncode}")

    def get_list_key(self, caller: Caller) -> str | None:
        key = f"list/{self.load.get_period(LIST_PERIOD_SECONDS)}"
        if key not in self.created_lists:
            headers = {"Idempotency-Key": key, "If-Match": self.format_etag(NEVER_WRITTEN_ETAG, False)}
            if caller.send_request("PUT", "/v1/records/" + key, b"[]", headers).status != 204:
                return None
            self.created_lists.add(key)
        return key

    def append_element(self, caller: Caller) -> None:
        if key := self.get_list_key(caller):
            element = self.load.create_name("e")
            body = json.dumps([{"op": "add", "path": "/-", "value": element}]).encode()
            headers = {"Idempotency-Key": element, "Content-Type": "application/json-patch+json"}
            caller.send_write(lambda: Call("list", key, "write", 0, 0, value=element, route="PATCH"),
                              lambda sender: sender.send_request("PATCH", "/v1/records/" + key, body, headers))

    def read_list(self, caller: Caller, key: str | None) -> bool:
        if key is None:
            return False
        start = time.monotonic()
        response = caller.send_request("GET", "/v1/records/" + key)
        if response.status != 200:
            caller.record_read_failure("list", key, start, "GET of a list", response)
            return False
        self.load.calls.append(Call("list", key, "read", start, time.monotonic(), elements=response.parse_json(), route="GET of a list"))
        return True

    def read_history(self, caller: Caller, key: str) -> bool:
        """Records one call for each period between the history's gaps."""
        end, etags, query = time.monotonic(), [], ""
        while True:
            response = caller.send_request("GET", f"/v1/history/{key}?limit=500{query}")
            if response.status != 200:
                return False
            page = response.parse_json()
            etags += [entry["version"] for entry in page["versions"]]
            if "next" not in page:
                break
            query = "&before=" + page["next"]
        start = parse_time(page["since"]) if "since" in page else end
        for gap_start, gap_end in [*sorted((parse_time(gap["from"]), parse_time(gap["to"])) for gap in page.get("gaps", [])), (end, end)]:
            if start < gap_start:
                self.load.calls.append(Call("register", key, "history", start, gap_start, elements=etags, route="period of a history"))
            start = max(start, gap_end)
        return True
