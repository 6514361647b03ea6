"""Brings a SQLite copy of some patients' charts up to date, through the gateway's change feed. Run it periodically.

Usage: python3 mirror.py GATEWAY_URL TOKEN_FILE DATABASE_FILE PATIENT_ID...
"""

from __future__ import annotations

import json
import sqlite3
import sys
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from records import Gateway, GatewayError

# These refusals can last. A row with one has no value, and must be shown as unavailable, never as an empty list.
REFUSAL_CODES: tuple[str, ...] = ("incomplete_list", "chart_closed")

SCHEMA: str = """
CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB, refusal TEXT);
CREATE TABLE IF NOT EXISTS position (patient_ids TEXT NOT NULL, cursor TEXT NOT NULL);
"""


def fetch_page(gateway: Gateway, patient_ids: list[str], cursor: str | None) -> dict[str, Any]:
    parameters = {"patient": patient_ids, "cursor": [cursor] if cursor else []}
    return gateway.get_json("/v1/changes?" + urlencode(parameters, doseq=True))


def save_refusal(database: sqlite3.Connection, key: str, error: GatewayError) -> None:
    """Any other error raises, so that an outage does not look like a deleted record."""
    if error.code not in REFUSAL_CODES:
        raise error
    database.execute("INSERT INTO records VALUES (?, NULL, ?)", (key, error.code))


def copy_records(gateway: Gateway, database: sqlite3.Connection, keys: list[str]) -> None:
    for key in keys:
        database.execute("DELETE FROM records WHERE key = ?", (key,))
        try:
            if record := gateway.get_record(key):
                database.execute("INSERT INTO records VALUES (?, ?, NULL)", (key, record.body))
        except GatewayError as error:
            save_refusal(database, key, error)


def copy_chart(gateway: Gateway, database: sqlite3.Connection, patient_id: str) -> None:
    try:
        chart = gateway.get_json("/v1/charts/" + quote(patient_id, safe=""))
    except GatewayError as error:
        if error.code != "not_found":
            save_refusal(database, f"Patient/{patient_id}/Patient", error)
        return
    if not chart["complete"]:
        raise OSError(f"the listing of chart {patient_id} is incomplete")
    copy_records(gateway, database, [record["key"] for record in chart["records"]])


def apply_next_page(gateway: Gateway, database: sqlite3.Connection, patient_ids: list[str]) -> dict[str, Any]:
    """Stores the records and the cursor in one transaction. A cursor is taken before the copy that it continues."""
    selection = json.dumps(sorted(patient_ids))
    row = database.execute("SELECT cursor FROM position WHERE patient_ids = ?", (selection,)).fetchone()
    cursor: str | None = row[0] if row else None
    try:
        page = fetch_page(gateway, patient_ids, cursor)
    except GatewayError as error:
        if error.code not in ("cursor_expired", "invalid_cursor"):
            raise
        cursor = None
        page = fetch_page(gateway, patient_ids, cursor)
    with database:
        if cursor is None or not page["complete"]:
            database.execute("DELETE FROM records")
            for patient_id in set(patient_ids):
                copy_chart(gateway, database, patient_id)
        else:
            copy_records(gateway, database, page["keys"])
        database.execute("DELETE FROM position")
        database.execute("INSERT INTO position VALUES (?, ?)", (selection, page["cursor"]))
    return page


def main() -> None:
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    url, token_path, database_path, *patient_ids = sys.argv[1:]
    gateway = Gateway(url, Path(token_path).read_text(encoding="utf-8-sig").strip())
    database = sqlite3.connect(database_path)
    database.executescript(SCHEMA)
    while (page := apply_next_page(gateway, database, patient_ids))["more"]:
        pass
    for key, value_bytes, refusal in database.execute("SELECT key, length(value), refusal FROM records ORDER BY key"):
        print(key, refusal or f"{value_bytes} bytes")
    print("complete until", page.get("complete_until", "an unknown time"))


if __name__ == "__main__":
    main()
