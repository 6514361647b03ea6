"""Sends requests to the gateways, and records them."""

import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Mapping

from calls import Call, Model, Outcome
from cluster import Cluster, Connection, Response

WRITE_OUTCOMES: dict[int, Outcome] = {0: "lost", 204: "ok", 412: "conflict", 503: "refused", 504: "unknown"}
FAILURE_STATUSES = (0, 503)


class Load:
    """The state that all callers share."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.calls: list[Call] = []
        self.started_at = time.monotonic()
        self.stopping = threading.Event()
        self.threads: list[threading.Thread] = []
        self.numbers = itertools.count()
        self.tokens = {gateway_id: cluster.read_token(gateway_id) for gateway_id in cluster.gateway_ids}

    def create_name(self, prefix: str) -> str:
        return f"{prefix}-{next(self.numbers)}"

    def get_period(self, seconds: float) -> int:
        """Growing lists use a new key in each period."""
        return int((time.monotonic() - self.started_at) / seconds)

    def start_callers(self, count: int, step: Callable[["Caller"], object], pause_seconds: float, duration_seconds: float = math.inf) -> None:
        deadline = time.monotonic() + duration_seconds

        def repeat_step(caller: Caller) -> None:
            while not self.stopping.wait(caller.random.uniform(0, 2 * pause_seconds)) and time.monotonic() < deadline:
                step(caller)

        for _ in range(count):
            self.start_thread(repeat_step)

    def start_thread(self, run: Callable[["Caller"], object]) -> None:
        thread = threading.Thread(target=run, args=(Caller(self),), daemon=True)
        thread.start()
        self.threads.append(thread)

    def stop_callers(self) -> None:
        self.stopping.set()
        for thread in self.threads:  # The list can still grow.
            thread.join()

    def record_violation(self, promise: str, route: str, detail: str) -> None:
        self.calls.append(Call("protocol", promise, "response", time.monotonic(), time.monotonic(), value=detail, route=route))


class Caller:
    """One thread's connections."""

    def __init__(self, load: Load) -> None:
        self.load = load
        self.random = random.Random(load.random.random())
        self.connections = [Connection(load.cluster.ports[name], token) for name, token in load.tokens.items()]

    def send_request(self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None) -> Response:
        response = self.random.choice(self.connections).send_request(method, path, body, headers)
        if response.status in FAILURE_STATUSES:
            time.sleep(0.05)
        return response

    def record_read_failure(self, model: Model, key: str, start: float, route: str, response: Response) -> None:
        if response.status not in FAILURE_STATUSES:
            self.load.record_violation("H6", route, f"{key}: status {response.status}, {response.body[:300]!r}")
        self.load.calls.append(Call(model, key, "read", start, time.monotonic(), "refused", route=route))

    def send_write(self, create_call: Callable[[], Call], send: Callable[["Caller"], Response],
                   outcomes: Mapping[int, Outcome] = WRITE_OUTCOMES) -> Call:
        """Repeats most failed copies, and sometimes sends a further one at the same time or later, as a proxy does."""

        def send_copy(caller: Caller) -> Call:
            call = create_call()
            call.start = time.monotonic()
            response = send(caller)
            call.end = time.monotonic()
            call.outcome = outcomes.get(response.status, "unknown")
            if call.model == "register" and response.etag != "replaced":
                call.etag = response.etag
            if response.status not in outcomes:
                self.load.record_violation("H6", call.route, f"{call.key}: status {response.status}, {response.body[:300]!r}")
            self.load.calls.append(call)
            return call

        if self.random.random() < 0.04:
            delay_seconds = self.random.choice([0, 0, 0.05, 2])

            def send_delayed_copy(caller: Caller) -> None:
                time.sleep(delay_seconds)
                send_copy(caller)

            self.load.start_thread(send_delayed_copy)
        call = send_copy(self)
        while call.outcome not in ("ok", "conflict") and self.random.random() < 0.6:
            call = send_copy(self)
        return call
