"""Edits charts through the FHIR API, beside imports, undos and erasures."""

import datetime
import json
import math
import re
import time
from typing import Any

from caller import Caller, Load
from calls import Call, Outcome

PERIOD_SECONDS = 15
EDITED_IDENTIFIERS = ["imported-a", "imported-b"]
FHIR_HEADERS = {"Content-Type": "application/fhir+json"}
# A 412 describes only its own copy, because a later edit may have replaced an earlier copy.
FHIR_OUTCOMES: dict[int, Outcome] = {0: "lost", 200: "ok", 201: "ok", 412: "refused", 503: "refused", 504: "unknown"}

Resource = dict[str, Any]


def create_patient(patient_id: str) -> Resource:
    return {"resourceType": "Patient", "id": patient_id, "name": [{"family": patient_id, "given": ["Ada"]}], "birthDate": "1970-03-04"}


def create_allergy(patient_id: str, identifier: str) -> Resource:
    return {"resourceType": "AllergyIntolerance", "id": f"{patient_id}-{identifier}", "identifier": [{"value": identifier}],
            "patient": {"reference": "Patient/" + patient_id}}


def get_identifier(resource: Resource) -> str:
    return str(resource["identifier"][0]["value"])


class ChartLoad:
    """The source north adds allergies to the charts that clinicians edit. The charts of the source south arrive and leave."""

    def __init__(self, load: Load, duration_seconds: float) -> None:
        self.load = load
        self.patient_ids = [f"edited-{number}" for number in range(int(duration_seconds / PERIOD_SECONDS) + 1)]
        self.north_export = [create_patient(patient_id) for patient_id in self.patient_ids]
        self.transient_ids: list[str] = []

    def get_patient_id(self) -> str:
        return self.patient_ids[min(self.load.get_period(PERIOD_SECONDS), len(self.patient_ids) - 1)]

    def repeat_command(self, caller: Caller, *arguments: str) -> str | None:
        """Kills some runs, and repeats the command as its manual says. Returns its output, or None after 3 minutes."""
        deadline = time.monotonic() + 180
        while True:
            result = self.load.cluster.run_command(*arguments, timeout_seconds=caller.random.choice([100, 100, caller.random.uniform(0.05, 2)]))
            if result.returncode == 0:
                return result.stdout.decode()
            if result.returncode == 6 or time.monotonic() > deadline:
                self.load.record_violation("I4", arguments[0], f"{arguments}: exit code {result.returncode}, {(result.stdout + result.stderr)[-600:]!r}")
                return None
            time.sleep(1)

    def import_resources(self, caller: Caller, source: str, resources: list[Resource], flag: str) -> str | None:
        path = self.load.cluster.directory / f"{source}.ndjson"
        path.write_text("".join(json.dumps(resource) + "\n" for resource in resources))
        exported_at = datetime.datetime.now(datetime.UTC).isoformat()
        return self.repeat_command(caller, "import", "--source", source, "--shared-patient-ids", "--exported-at", exported_at, flag, str(path))

    def import_allergies(self, caller: Caller, additions: list[tuple[str, str]]) -> None:
        self.north_export += [create_allergy(*addition) for addition in additions]
        start = time.monotonic()
        outcome: Outcome = "ok" if self.import_resources(caller, "north", self.north_export, "--complete") else "lost"
        for patient_id, identifier in additions:
            self.load.calls.append(Call("set", patient_id, "write", start, time.monotonic(), outcome, identifier, route="import"))

    def import_initial_charts(self, caller: Caller) -> None:
        self.import_allergies(caller, [(patient_id, identifier) for patient_id in self.patient_ids for identifier in EDITED_IDENTIFIERS])

    def import_next_export(self, caller: Caller) -> None:
        self.import_allergies(caller, [(self.get_patient_id(), self.load.create_name("imported"))])

    def search_allergies(self, caller: Caller, patient_id: str, page_size: int = 0) -> list[Resource] | None:
        route = "FHIR search in pages" if page_size else "FHIR search"
        path: str | None = f"/fhir/AllergyIntolerance?patient={patient_id}" + (f"&_count={page_size}" if page_size else "")
        resources, start = [], time.monotonic()
        while path:
            response = caller.send_request("GET", path)
            if response.status != 200:
                caller.record_read_failure("set", patient_id, start, route, response)
                return None
            bundle = response.parse_json()
            resources += [entry["resource"] for entry in bundle.get("entry", [])]
            path = next((link["url"][link["url"].index("/fhir/"):] for link in bundle["link"] if link["relation"] == "next"), None)
        end = time.monotonic()
        self.load.calls.append(Call("set", patient_id, "read", start, end, elements=list(map(get_identifier, resources)), route=route))
        for resource in (resource for resource in resources if get_identifier(resource) in EDITED_IDENTIFIERS):
            notes = [note["text"] for note in resource.get("note", [])]
            self.load.calls.append(Call("list", f"{patient_id}/{get_identifier(resource)}", "read", start, end, elements=notes, route="FHIR resource"))
        return resources

    def create_resource(self, caller: Caller) -> None:
        patient_id = self.get_patient_id()
        if caller.random.random() < 0.5:
            identifier = f"shared-{self.load.get_period(0.5)}"  # Several callers send this one.
            headers = {**FHIR_HEADERS, "If-None-Exist": "identifier=" + identifier}
        else:
            identifier = self.load.create_name("created")
            headers = {**FHIR_HEADERS, "Idempotency-Key": identifier}
        body = json.dumps(create_allergy(patient_id, identifier)).encode()
        caller.send_write(lambda: Call("set", patient_id, "write", 0, 0, value=identifier, route="FHIR create"),
                          lambda sender: sender.send_request("POST", "/fhir/AllergyIntolerance", body, headers), FHIR_OUTCOMES)

    def update_resource(self, caller: Caller) -> None:
        patient_id, identifier = self.get_patient_id(), caller.random.choice(EDITED_IDENTIFIERS)
        resources = self.search_allergies(caller, patient_id, caller.random.choice([0, 0, 20])) or []
        if resource := next((resource for resource in resources if get_identifier(resource) == identifier), None):
            note, path = self.load.create_name("note"), "/fhir/AllergyIntolerance/" + resource["id"]
            body = json.dumps({**resource, "note": [*resource.get("note", []), {"text": note}]}).encode()
            caller.send_write(lambda: Call("list", f"{patient_id}/{identifier}", "write", 0, 0, value=note, route="FHIR update"),
                              lambda sender: sender.send_request("PUT", path, body, FHIR_HEADERS), FHIR_OUTCOMES)

    def add_and_remove_chart(self, caller: Caller) -> None:
        patient_id = self.load.create_name("transient")
        arrival = Call("chart", patient_id, "import", time.monotonic(), math.inf, value="allergy", route="import")
        self.load.calls.append(arrival)
        self.transient_ids.append(patient_id)
        output = self.import_resources(caller, "south", [create_patient(patient_id), create_allergy(patient_id, "allergy")],
                                       "--request=$export?_since=1970-01-01T00:00:00Z")
        if output is None:
            return
        arrival.end = time.monotonic()
        time.sleep(0.5)
        kind = caller.random.choice(["undo", "erase"])
        removal = Call("chart", patient_id, kind, time.monotonic(), math.inf, route=kind)
        self.load.calls.append(removal)
        arguments = ["erase", "--patient", patient_id, "--yes"] if kind == "erase" else ["import", "undo", re.findall(r"run (south-\d+)", output)[-1]]
        if self.repeat_command(caller, *arguments) is not None:
            removal.end = time.monotonic()
            self.read_archived_values(caller, patient_id)

    def read_archived_values(self, caller: Caller, patient_id: str) -> None:
        start = time.monotonic()
        response = caller.send_request("GET", f"/v1/history/Patient/{patient_id}/AllergyIntolerance")
        if response.status == 200:
            has_value = any(entry["content"] == "value" for entry in response.parse_json()["versions"])
            self.load.calls.append(Call("chart", patient_id, "archived", start, time.monotonic(), exists=has_value, route="history of a chart"))

    def search_transient_chart(self, caller: Caller, patient_id: str) -> bool:
        start = time.monotonic()
        response = caller.send_request("GET", f"/fhir/AllergyIntolerance?patient={patient_id}")
        if response.status != 200 and b"unknown_patient" not in response.body:
            caller.record_read_failure("chart", patient_id, start, "FHIR search of a chart", response)
            return False
        identifiers = [get_identifier(entry["resource"]) for entry in response.parse_json().get("entry", [])]
        self.load.calls.append(Call("chart", patient_id, "read", start, time.monotonic(), exists=response.status == 200,
                                    elements=identifiers, route="FHIR search of a chart"))
        return True

    def search_recent_chart(self, caller: Caller) -> None:
        if self.transient_ids:
            self.search_transient_chart(caller, caller.random.choice(self.transient_ids[-1:] * 5 + self.transient_ids[-3:]))
