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

SCHEMA: str = """
CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS position (patient_ids TEXT NOT NULL, cursor TEXT NOT NULL);
"""


def fetch_page(gateway: Gateway, patient_ids: list[str], cursor: str | None) -> dict[str, Any]:
    parameters = {"patient": patient_ids, "cursor": [cursor] if cursor else []}
    return gateway.get_json("/v1/changes?" + urlencode(parameters, doseq=True))


def list_chart_keys(gateway: Gateway, patient_id: str) -> list[str]:
    try:
        chart = gateway.get_json("/v1/charts/" + quote(patient_id, safe=""))
    except GatewayError as error:
        if error.code == "not_found":
            return []
        raise
    if not chart["complete"]:
        raise OSError(f"the listing of chart {patient_id} is incomplete")
    return [record["key"] for record in chart["records"]]


def copy_records(gateway: Gateway, database: sqlite3.Connection, keys: list[str]) -> None:
    """An outage or an incomplete list raises, so that neither looks like a deleted record."""
    for key in keys:
        record = gateway.get_record(key)
        database.execute("DELETE FROM records WHERE key = ?", (key,))
        if record is not None:
            database.execute("INSERT INTO records VALUES (?, ?)", (key, record.body))


def copy_charts(gateway: Gateway, database: sqlite3.Connection, patient_ids: list[str]) -> None:
    database.execute("DELETE FROM records")
    for patient_id in patient_ids:
        copy_records(gateway, database, list_chart_keys(gateway, patient_id))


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
            copy_charts(gateway, database, patient_ids)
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
    for key, value_bytes in database.execute("SELECT key, length(value) FROM records ORDER BY key"):
        print(key, value_bytes, "bytes")
    print("complete until", page.get("complete_until", "an unknown time"))


if __name__ == "__main__":
    main()
