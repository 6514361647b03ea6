"""Shows that the checker reports deliberately wrong histories, and accepts their nearest correct ones."""

import itertools
import math
import random
import unittest
from collections.abc import Sequence

from calls import NEVER_WRITTEN_ETAG, Call, Model, Outcome
from checker import find_violations


def create_write(value: str, start: float, end: float, outcome: Outcome = "ok", base: str = "", exists: bool = True, model: Model = "register") -> Call:
    """The ETag of a value is its text in upper case."""
    return Call(model, "key", "write", start, end, outcome, value, value.upper() if outcome == "ok" else "", base, exists)


def create_read(value: str, start: float, end: float, etag: str | None = None, base: str = "", exists: bool = True) -> Call:
    return Call("register", "key", "read", start, end, "ok", value, value.upper() if etag is None else etag, base, exists)


def create_append(value: str, start: float, end: float, outcome: Outcome = "ok") -> Call:
    return create_write(value, start, end, outcome, model="list")


def create_list_read(elements: str, start: float, end: float) -> Call:
    return Call("list", "key", "read", start, end, elements=list(elements))


def create_chart_call(kind: str, start: float, elements: str = "", exists: bool = True) -> Call:
    return Call("chart", "key", kind, start, start + 1, value="a", exists=exists, elements=list(elements))


A, B = create_write("a", 0, 1), create_write("b", 2, 3)
EDIT, DELETION = create_write("e", 2, 3, base="A"), create_write("d", 2, 3, exists=False)
APPEND, IMPORT, ERASURE = create_append("a", 0, 1), create_chart_call("import", 0), create_chart_call("erase", 4)

# Each row has the promise, the shared calls, a wrong last call, and a correct one.
CASES: list[tuple[str, list[Call], Call, Call]] = [
    ("B3", [A], create_read("", 2, 3, NEVER_WRITTEN_ETAG, exists=False), create_read("", 0, 3, NEVER_WRITTEN_ETAG, exists=False)),
    ("B3", [A, B], create_read("a", 4, 5), create_read("a", 2.5, 5)),
    ("B3", [A, B], create_read("", 4, 5, "A"), create_read("", 4, 5, "B")),
    ("B3", [A, EDIT], create_read("a", 4, 5), create_read("e", 4, 5)),
    ("B3", [A, DELETION], create_read("a", 4, 5), create_read("", 4, 5, "D", exists=False)),
    ("B3", [A, create_write("b", 2, 9), create_read("b", 3, 4)], create_read("a", 5, 6), create_read("a", 3.5, 6)),
    ("B3", [A, B], create_write("e", 4, 5, base="A"), create_write("e", 4, 5, base="B")),
    ("B3", [A, create_write("e", 4, 5, base="B"), create_read("e", 8, 9), B], create_write("f", 6, 7), create_write("f", 6, 7, "unknown")),
    ("C6", [B, create_write("e", 4, 5, base="B"), create_read("a", 6, 7)], create_write("a", 0, 1, "unknown"), create_write("a", 0, 1, "lost")),
    ("B4", [A], create_read("x", 2, 3), create_read("a", 2, 3)),
    ("B4", [B], create_read("b", 0, 1), create_read("b", 0, 2.5)),
    ("B4", [A, create_read("", 4, 5, "X", exists=False)], create_write("d", 2, 3, "lost"), create_write("d", 2, 3, "lost", exists=False)),
    ("B4", [A], create_read("", 2, 3, "A", exists=False), create_read("", 2, 3, "A")),
    ("R4", [create_read("a", 2, 3)], create_write("a", 0, 1, "refused"), create_write("a", 0, 1, "unknown")),
    ("R4", [create_read("a", 4, 5), create_write("a", 0, 1, "unknown")], create_write("a", 2, 3, "conflict"), create_write("a", 2, 3, "refused")),
    ("C1", [A, EDIT], create_write("f", 2, 3, base="A"), create_write("f", 2, 3, "conflict", base="A")),
    ("C1", [A, create_read("a", 4, 5)], create_write("f", 2, 3, "conflict", base="A"), create_write("f", 2, 3, "refused", base="A")),
    ("C8", [A], create_write("a", 0, 1, "conflict"), create_write("a", 0, 1, "unknown")),
    ("C8", [A], create_read("a", 2, 3, "A2"), create_read("a", 2, 3)),
    ("R7", [A], Call("register", "key", "write", 2, 3, value="b", etag="A"), B),
    ("W5", [A], create_read("", 2, 3, "", exists=False), create_read("", 0, 3, "", exists=False)),
    ("W5", [A, DELETION], create_read("", 4, 5, ""), create_read("", 2, 5, "")),
    ("W2", [A, B], create_read("a", 0, 9, base="B"), create_read("b", 0, 9, base="A")),
    ("Y1", [A, B], Call("register", "key", "history", -1, 9, elements=["B"]), Call("register", "key", "history", 1, 9, elements=["B"])),
    ("B3", [APPEND], create_list_read("", 2, 3), create_list_read("", 0, 3)),
    ("B3", [create_append("a", 0, 1, "lost"), create_list_read("a", 2, 3)], create_list_read("", 4, 5), create_list_read("a", 4, 5)),
    ("B3", [APPEND, create_append("b", 2, 3)], create_list_read("ba", 4, 5), create_list_read("ab", 4, 5)),
    ("B3", [APPEND, create_append("b", 0, 1), create_list_read("ab", 2, 3)], create_list_read("ba", 4, 5), create_list_read("ab", 4, 5)),
    ("B4", [APPEND], create_list_read("ax", 2, 3), create_list_read("a", 2, 3)),
    ("R4", [create_list_read("a", 2, 3)], create_append("a", 0, 1, "refused"), create_append("a", 0, 1, "unknown")),
    ("C8", [APPEND], create_list_read("aa", 2, 3), create_list_read("a", 2, 3)),
    ("C6", [create_append("b", 2, 3), create_list_read("ba", 4, 5)], create_append("a", 0, 1, "unknown"), create_append("a", 0, 1, "lost")),
    ("Q2", [IMPORT], create_chart_call("read", 0), create_chart_call("read", 0, exists=False)),
    ("I4", [IMPORT], create_chart_call("read", 2, exists=False), create_chart_call("read", 2, "a")),
    ("I12", [IMPORT, create_chart_call("undo", 4)], create_chart_call("read", 6, "a"), create_chart_call("read", 4, "a")),
    ("Y6", [IMPORT, ERASURE], create_chart_call("read", 6, "a"), create_chart_call("read", 6, exists=False)),
    ("Y6", [IMPORT, ERASURE], create_chart_call("archived", 6), create_chart_call("archived", 6, exists=False)),
    ("Z1", [], Call("protocol", "Z1", "response", 0, 0), A),
]


def is_linearizable(calls: Sequence[Call]) -> bool:
    """Tries every order of the acknowledged calls, with every subset of the lost writes."""
    for order in itertools.permutations(calls):
        current, latest_start = NEVER_WRITTEN_ETAG, -math.inf
        for index, call in enumerate(order):
            if all(later.outcome == "lost" for later in order[index:]):
                return True
            expected = call.etag if call.kind == "read" else call.base
            if (call.outcome == "ok" and call.end < latest_start) or expected not in ("", current):
                break
            current, latest_start = call.etag or call.value.upper(), max(latest_start, call.start)
        else:
            return True
    return False


def draw_history(generator: random.Random) -> list[Call]:
    """As in the load, a write's base is a version that a response has named."""
    calls: list[Call] = []
    for value in "abcdef":
        start = generator.uniform(0, 8)
        end = start + generator.uniform(0, 4)
        written = [call.value for call in calls if call.kind == "write"]
        if written and generator.random() < 0.5:
            calls.append(create_read(generator.choice(written), start, end))
        else:
            bases = ["", "", NEVER_WRITTEN_ETAG, *(call.etag for call in calls if call.end < start)]
            calls.append(create_write(value, start, end, "lost" if generator.random() < 0.2 else "ok", generator.choice(bases)))
    return calls


class CheckerTest(unittest.TestCase):
    def test_each_rule_separates_a_wrong_history_from_a_correct_one(self) -> None:
        for index, (promise, calls, wrong_call, correct_call) in enumerate(CASES):
            with self.subTest(index=index, promise=promise):
                self.assertIn(promise, [violation.promise for violation in find_violations([*calls, wrong_call])])
                self.assertEqual(find_violations([*calls, correct_call]), [])

    def test_verdicts_equal_those_of_an_exhaustive_search(self) -> None:
        generator = random.Random(1)
        histories = [draw_history(generator) for _ in range(3000)]
        verdicts = [is_linearizable(calls) for calls in histories]
        self.assertGreater(min(verdicts.count(True), verdicts.count(False)), 300)
        for calls, expected in zip(histories, verdicts, strict=True):
            self.assertEqual(not find_violations(calls), expected, calls)


if __name__ == "__main__":
    unittest.main()
