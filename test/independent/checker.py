"""Checks a history against the promises of journal/promises.md: checker.py FILE

It shares no code with the store, and treats ETags as opaque names. It orders calls only by their times.
"""

import bisect
import collections
import dataclasses
import itertools
import math
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from calls import NEVER_WRITTEN_ETAG, Call, read_history


@dataclasses.dataclass(frozen=True)
class Violation:
    promise: str
    detail: str


@dataclasses.dataclass(eq=False)
class State:
    """The result of one write. It took effect between written_after and first_end, and was still current at last_start or later."""

    name: str
    exists: bool
    written_after: float
    first_end: float
    last_start: float
    etag: str = ""
    base: str = ""
    is_refused: bool = False
    abandoned_at: float = math.inf  # when the last copy ended, if none was acknowledged

    def add_read(self, call: Call) -> None:
        self.first_end = min(self.first_end, call.end)
        self.last_start = max(self.last_start, call.start)

    def has_taken_effect(self) -> bool:
        return self.first_end < math.inf


def select_latest(first: State, second: State) -> State:
    return second if second.last_start > first.last_start else first


def group_calls(calls: Iterable[Call], get_name: Callable[[Call], str]) -> dict[str, list[Call]]:
    groups = collections.defaultdict(list)
    for call in calls:
        groups[get_name(call)].append(call)
    return groups


def merge_copies(calls: Sequence[Call], states: dict[str, State]) -> Iterator[Violation]:
    """Adds a State to states for each write."""
    for value, copies in group_calls((call for call in calls if call.kind == "write"), lambda call: call.value).items():
        outcomes = {copy.outcome for copy in copies}
        etags = {copy.etag for copy in copies if copy.outcome == "ok" and copy.etag}
        if {"ok", "conflict"} <= outcomes:
            yield Violation("C8", f"copies of the write {value} got both a success and a conflict")
        if len(etags) > 1:
            yield Violation("C8", f"copies of the write {value} got the ETags {sorted(etags)}")
        start = min(copy.start for copy in copies)
        first_end = min((copy.end for copy in copies if copy.outcome == "ok"), default=math.inf)
        state = State(value, copies[0].exists, start, first_end, start, min(etags, default=""), copies[0].base)
        state.is_refused = "ok" not in outcomes and ("conflict" in outcomes or outcomes == {"refused"})
        if not outcomes & {"ok", "lost"}:
            state.abandoned_at = max(copy.end for copy in copies)
        states[value] = state


def check_origin(state: State | None, value: str, read: Call) -> Iterator[Violation]:
    if state is None or read.end < state.written_after or state.exists != read.exists:
        yield Violation("B4", f"the {read.route} at {read.start} returned {value}, which no client had written")
    elif state.is_refused:
        yield Violation("R4", f"the {read.route} at {read.start} returned {value}, whose write was refused")


class RegisterChecker:
    """Checks one record. The kinds are write, read, and history, whose elements are the listed ETags."""

    def __init__(self, calls: Sequence[Call]) -> None:
        self.calls = calls
        self.reads = [call for call in calls if call.kind == "read" and call.outcome == "ok"]
        self.by_value: dict[str, State] = {}
        self.by_etag = {NEVER_WRITTEN_ETAG: State("the initial absence", False, -math.inf, -math.inf, -math.inf, NEVER_WRITTEN_ETAG)}
        self.unattributed: list[State] = []  # seen only as an ETag that no write has returned

    def find_violations(self) -> Iterator[Violation]:
        yield from merge_copies(self.calls, self.by_value)
        yield from self.attribute_values()
        yield from self.attribute_etags()
        effective = [state for state in {*self.by_value.values(), *self.by_etag.values()} if state.has_taken_effect()]
        yield from self.check_order(effective)
        yield from self.check_existence_reads(effective)
        yield from self.check_conflicts()
        yield from self.check_watches()
        yield from self.check_histories()

    def attribute_values(self) -> Iterator[Violation]:
        for read in (read for read in self.reads if read.value):
            state = self.by_value.get(read.value)
            yield from check_origin(state, read.value, read)
            if state:
                state.add_read(read)
                state.etag = state.etag or read.etag
                if read.etag and read.etag != state.etag:
                    yield Violation("C8", f"the write {state.name} has the ETags {state.etag} and {read.etag}")
        for state in self.by_value.values():
            if state.etag and self.by_etag.setdefault(state.etag, state) is not state:
                yield Violation("R7", f"two writes have the ETag {state.etag}")

    def attribute_etags(self) -> Iterator[Violation]:
        for read in (read for read in self.reads if read.etag and not read.value):
            if read.etag not in self.by_etag:
                self.by_etag[read.etag] = State(read.etag, read.exists, -math.inf, math.inf, -math.inf, read.etag)
                self.unattributed.append(self.by_etag[read.etag])
            yield from check_origin(self.by_etag[read.etag], read.etag, read)
            self.by_etag[read.etag].add_read(read)
        for exists in (False, True):
            starts = sorted(s.written_after for s in self.by_value.values() if s.exists == exists and not s.etag and not s.is_refused)
            seen = sorted((state for state in self.unattributed if state.exists == exists), key=lambda state: state.first_end)
            for index, state in enumerate(seen):
                if bisect.bisect_right(starts, state.first_end) <= index:
                    yield Violation("B4", f"no write explains the ETag {state.etag}")

    def check_order(self, effective: Sequence[State]) -> Iterator[Violation]:
        """Nothing comes between a conditional write and its base, so their chain counts as one state."""
        successors: dict[str, State] = {}
        for state in (state for state in effective if state.base):
            if state.base not in self.by_etag or successors.setdefault(state.base, state) is not state:
                yield Violation("C1", f"the write {state.name} has replaced {state.base}, which is unknown or has another successor")
        chains, chain_of = [], {}
        for head in (state for state in effective if not state.base):
            chain, state = dataclasses.replace(head), head
            chain_of[head] = chain
            while successor := successors.pop(state.etag, None):
                chain_of[successor] = chain
                if successor.first_end < chain.last_start:
                    yield Violation("B3", f"a base of {successor.name} was current at {chain.last_start}, after its replacement")
                chain.first_end = min(chain.first_end, successor.first_end)
                chain.last_start = max(chain.last_start, successor.last_start)
                state = successor
            chains.append(chain)
        yield from self.check_abandoned_writes(chain_of)
        # The history is linearizable unless two chains must each precede the other.
        chains.sort(key=lambda chain: chain.first_end)
        first_ends = [chain.first_end for chain in chains]
        latest = list(itertools.accumulate(chains, select_latest))
        for index, chain in enumerate(chains):
            earlier_count = min(index, bisect.bisect_left(first_ends, chain.last_start))
            if earlier_count and (other := latest[earlier_count - 1]).last_start > chain.first_end:
                yield Violation("B3", f"{other.name} or an edit of it was current at {other.last_start}, "
                                      f"after {chain.name} or an edit of it had taken effect at {chain.first_end}")

    def check_abandoned_writes(self, chain_of: dict[State, State]) -> Iterator[Violation]:
        """A failed write that has taken effect precedes every conditional write that started after its failure."""
        for failed in (state for state in chain_of if state.abandoned_at < math.inf):
            for edit, chain in chain_of.items():
                is_later = edit.base and edit.written_after > failed.abandoned_at
                if is_later and chain is not chain_of[failed] and chain.first_end < chain_of[failed].last_start:
                    yield Violation("C6", f"the failed write {failed.name} has replaced the later edit {edit.name}")

    def check_existence_reads(self, effective: Sequence[State]) -> Iterator[Violation]:
        """A listing or a backup can show that the record exists, or does not, without naming a version."""
        ordered = sorted(effective, key=lambda state: state.first_end)
        first_ends = [state.first_end for state in ordered]
        latest = list(itertools.accumulate(ordered, select_latest))
        candidates = [state for state in [*self.by_etag.values(), *self.by_value.values()] if not state.is_refused]
        for read in (read for read in self.reads if not read.etag and not read.value):
            previous = latest[bisect.bisect_left(first_ends, read.start) - 1]
            if not any(state.exists == read.exists and state.written_after <= read.end
                       and (state is previous or state.first_end >= previous.last_start) for state in candidates):
                yield Violation("W5", f"the {read.route} at {read.start} showed exists={read.exists}, although {previous.name} was current")

    def check_conflicts(self) -> Iterator[Violation]:
        for call in self.calls:
            base = self.by_etag.get(call.base)
            if call.outcome == "conflict" and base and base.last_start > call.end:
                yield Violation("C1", f"the write {call.value} got a conflict, although its base {call.base} stayed current")

    def check_watches(self) -> Iterator[Violation]:
        for read in self.reads:
            known, current = self.by_etag.get(read.base), self.by_etag.get(read.etag)
            if known and current and known is not current and current.first_end < known.last_start:
                yield Violation("W2", f"a watch yielded {read.etag} after the later version {read.base}")

    def check_histories(self) -> Iterator[Violation]:
        """The interval of a history is a period that it claims to cover."""
        for history in (call for call in self.calls if call.kind == "history"):
            listed = set(history.elements)
            for call in self.calls:
                is_covered = history.start < call.start and call.end < history.end
                if call.kind == "write" and call.outcome == "ok" and call.etag and is_covered and call.etag not in listed:
                    if call.start == self.by_value[call.value].written_after:
                        yield Violation("Y1", f"the history lacks the acknowledged version {call.etag}")


def check_set(calls: Sequence[Call]) -> Iterator[Violation]:
    """Each write adds its value, and each read has the elements that it found."""
    states: dict[str, State] = {}
    yield from merge_copies(calls, states)
    reads = [call for call in calls if call.kind == "read" and call.outcome == "ok"]
    for read in reads:
        if len(set(read.elements)) < len(read.elements):
            yield Violation("C8", f"the {read.route} at {read.start} has an element twice")
        for element in read.elements:
            yield from check_origin(states.get(element), element, read)
            if element in states:
                states[element].add_read(read)
    for read in reads:
        present = set(read.elements)
        if missing := [name for name, state in states.items() if state.first_end < read.start and name not in present]:
            yield Violation("B3", f"the {read.route} at {read.start} lacks {missing[:3]}")


def check_list(calls: Sequence[Call]) -> Iterator[Violation]:
    """A list is a set whose writes append."""
    yield from check_set(calls)
    states: dict[str, State] = {}
    list(merge_copies(calls, states))
    reads = [call for call in calls if call.kind == "read" and call.outcome == "ok"]
    longest = max((read.elements for read in reads), key=len, default=[])
    for read in reads:
        if read.elements != longest[: len(read.elements)]:
            yield Violation("B3", f"the {read.route} at {read.start} is no prefix of the longest list")
    latest_start = -math.inf
    for state in (states[element] for element in longest if element in states):
        if state.first_end < latest_start:
            yield Violation("B3", f"{state.name} follows an element whose write started after its acknowledgement")
        elif state.abandoned_at < latest_start:
            yield Violation("C6", f"{state.name} follows an element whose write started after its failure")
        latest_start = max(latest_start, state.written_after)


def check_chart(calls: Sequence[Call]) -> Iterator[Violation]:
    """A chart with the allergy value has one import, and at most one undo or erase. Each spans all its repetitions."""
    never = Call("chart", "", "", math.inf, math.inf)
    arrival = next((call for call in calls if call.kind == "import"), never)
    removal = next((call for call in calls if call.kind in ("undo", "erase")), never)
    for call in (call for call in calls if call.outcome == "ok"):
        if call.kind == "archived" and call.exists and removal.kind == "erase" and removal.end < call.start:
            yield Violation("Y6", f"the history at {call.start} has a value of an erased chart")
        elif call.kind == "read" and call.exists and call.elements != [arrival.value]:
            yield Violation("Q2", f"the search at {call.start} returned {call.elements}, expected {arrival.value} or an unknown patient")
        elif call.kind == "read" and call.exists and removal.end < call.start:
            yield Violation("Y6" if removal.kind == "erase" else "I12", f"the search at {call.start} found the chart after its {removal.kind}")
        elif call.kind == "read" and not call.exists and arrival.end < call.start and call.end < removal.start:
            yield Violation("I4", f"the search at {call.start} did not find the imported chart")


def check_protocol(calls: Sequence[Call]) -> Iterator[Violation]:
    """The load records a response that is wrong whatever the record holds under the ID of its promise."""
    for call in calls:
        yield Violation(call.key, f"{call.route} at {call.start}: {call.value}")


CHECKERS: dict[str, Callable[[Sequence[Call]], Iterator[Violation]]] = {
    "register": lambda calls: RegisterChecker(calls).find_violations(),
    "list": check_list,
    "set": check_set,
    "chart": check_chart,
    "protocol": check_protocol,
}


def find_violations(calls: Iterable[Call]) -> list[Violation]:
    groups = group_calls(calls, lambda call: f"{call.model} {call.key}")
    return [Violation(violation.promise, f"{name}: {violation.detail}") for name, group in groups.items() for violation in CHECKERS[group[0].model](group)]


def print_report(calls: Sequence[Call]) -> int:
    """Returns the exit code."""
    for route, group in sorted(group_calls(calls, lambda call: call.route).items()):
        print(f"{route:24}", dict(collections.Counter(call.outcome for call in group).most_common()))
    violations = find_violations(calls)
    for violation in violations[:30]:
        print("VIOLATION", violation.promise, violation.detail)
    print(len(calls), "calls,", len(violations), "violations", dict(collections.Counter(violation.promise for violation in violations)))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(print_report(read_history(Path(sys.argv[1]))))
