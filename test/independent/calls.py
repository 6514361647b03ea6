"""The record of what clients send and get back. A history is a file with one Call in JSON on each line."""

import dataclasses
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

Model = Literal["register", "list", "set", "chart", "protocol"]
Outcome = Literal[
    "ok",
    "conflict",  # No copy of the request has taken effect, and none will.
    "refused",  # This copy had no effect.
    "unknown",  # This copy has ended, and may have taken effect.
    "lost",  # There is no response, so this copy may still be running.
]

NEVER_WRITTEN_ETAG = "0-0-0000000000000001"


@dataclasses.dataclass(slots=True)
class Call:
    """One request or command. checker.py describes the kinds of each model."""

    model: Model
    key: str
    kind: str
    start: float  # seconds of the monotonic clock
    end: float
    outcome: Outcome = "ok"
    value: str = ""  # unique to one write, and shared by its copies; empty for a read without the value
    etag: str = ""  # empty if the response names no version
    base: str = ""  # the ETag that a write expects, or that a watcher already has
    exists: bool = True  # false for a deletion, and for a read that found no record
    elements: list[str] = dataclasses.field(default_factory=list)
    route: str = ""  # only for reports


def write_history(path: Path, calls: Iterable[Call]) -> None:
    with open(path, "w") as file:
        for call in calls:
            print(json.dumps({field.name: getattr(call, field.name) for field in dataclasses.fields(call)}), file=file)


def read_history(path: Path) -> list[Call]:
    with open(path) as file:
        return [Call(**json.loads(line)) for line in file]
