"""Runs a cluster under load and random faults, records every call, and checks the history.

The exit code is 0 without a violation, 1 with one, and 2 if the run could not finish. Either way DIRECTORY keeps history.jsonl and the logs.
"""

import argparse
import functools
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from caller import Caller, Load
from calls import Call, write_history
from chart_load import ChartLoad
from checker import print_report
from cluster import Cluster, Connection, enter_network_namespace, wait_until
from faults import BEHAVIORS, FaultInjector
from record_load import COLD_KEYS, HOT_KEYS, RecordLoad, hash_value


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="has maskstore and maskstore-harness")
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--faults", type=int, default=2, help="b; the group has 4b+2 servers")
    parser.add_argument("--liars", type=int, help="the default is b; with more, the checker should report violations")
    parser.add_argument("--behavior", help="the liars' only behavior")
    parser.add_argument("--only", help="inject only the faults whose names contain this text")
    return parser.parse_args()


def start_load(load: Load, records: RecordLoad, charts: ChartLoad, scoped_connection: Connection) -> None:
    charts.import_initial_charts(Caller(load))
    load.start_callers(8, records.read_any_record, 0.01)
    load.start_callers(10, lambda caller: records.write_record(caller, records.draw_key(caller)), 0.02)
    load.start_callers(1, records.read_batch, 0.1)
    load.start_callers(1, records.list_chart, 0.3)
    load.start_callers(1, records.list_prefix, 10)
    load.start_callers(1, records.run_record_command, 0.3)
    load.start_callers(1, records.run_watch_command, 0)
    load.start_callers(1, lambda caller: records.write_outside_scope(caller, scoped_connection), 0.2)
    for key in HOT_KEYS + COLD_KEYS[:3] + COLD_KEYS[-5:]:
        load.start_callers(1, records.create_watcher(key), 0.1)
    load.start_callers(6, records.append_element, 0.03)
    load.start_callers(2, lambda caller: records.read_list(caller, records.get_list_key(caller)), 0.05)
    load.start_callers(3, charts.create_resource, 0.3)
    load.start_callers(3, charts.update_resource, 0.2)
    load.start_callers(1, charts.import_next_export, 2)
    load.start_callers(1, charts.add_and_remove_chart, 2)
    load.start_callers(1, charts.search_recent_chart, 0.02)


def inject_faults(injector: FaultInjector, records: RecordLoad, arguments: argparse.Namespace) -> None:
    load = records.load

    def burst_writers() -> None:
        key = injector.random.choice(HOT_KEYS)
        load.start_callers(100, lambda caller: records.write_record(caller, key), 0.01, 4)
        load.start_callers(100, records.append_element, 0.01, 4)
        time.sleep(2)
        injector.kill_some()

    faults = [fault for fault in [*injector.list_faults(), burst_writers] if (arguments.only or "") in fault.__name__]
    while True:
        for fault in injector.random.sample(faults, len(faults)):
            start, behavior = time.monotonic(), arguments.behavior or injector.random.choice(BEHAVIORS)
            if start > load.started_at + arguments.seconds:
                return
            load.cluster.set_liar_behavior(behavior)
            fault()
            load.cluster.wait_until_ready(injector.correct_ids + load.cluster.gateway_ids, 120)
            time.sleep(2)
            print(f"{start:.1f} {fault.__name__} beside {behavior}: {time.monotonic() - start:.0f} s; {len(load.calls)} calls so far")


def read_everything(load: Load, records: RecordLoad, charts: ChartLoad) -> None:
    """Once the faults have ended, every record must be readable."""

    def repeat_read(read: Callable[[Caller], object]) -> None:
        caller = Caller(load)
        del caller.connections[-1]  # Its timeout is too short for a history.
        if not any(read(caller) for _ in range(6)):
            load.record_violation("F5", "final read", f"{read} has failed six times")

    reads: list[Callable[[Caller], object]] = [functools.partial(records.read_record, key=key) for key in HOT_KEYS + COLD_KEYS]
    reads += [functools.partial(records.read_list, key=key) for key in records.created_lists]
    reads += [functools.partial(records.read_history, key=key) for key in HOT_KEYS[2:] + COLD_KEYS[:60]]
    reads += [functools.partial(charts.search_allergies, patient_id=patient_id) for patient_id in charts.patient_ids]
    reads += [functools.partial(charts.search_transient_chart, patient_id=patient_id) for patient_id in charts.transient_ids]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(repeat_read, reads))


def export_backup(load: Load, delay_seconds: float, intervals: list[tuple[float, float]]) -> None:
    """Appends the interval of the first export that succeeds."""
    time.sleep(delay_seconds)
    for _ in range(20):
        start = time.monotonic()
        if load.cluster.run_command("export", "--force", "records.backup").returncode == 0:
            intervals.append((start, time.monotonic()))
            return
        time.sleep(2)


def read_backup(load: Load, start: float, end: float) -> None:
    """Restores the backup into a new cluster. Each of its records counts as a read during the export."""
    source = load.cluster
    with Cluster(source.binary_directory, source.directory / "restored", 26000) as target:
        target.create_cluster(1, 6)
        target.require_success("restore", "--secrets", "../c/secrets.toml", "../records.backup")
        connection = target.add_gateway("gateway-1")
        for key in HOT_KEYS + COLD_KEYS:
            response = connection.send_request("GET", "/v1/records/" + key)
            if response.status not in (200, 404):
                raise RuntimeError(f"the restored {key} has the status {response.status}")
            value = hash_value(response.body) if response.status == 200 else ""
            load.calls.append(Call("register", key, "read", start, end, value=value, exists=response.status == 200, route="backup"))


def run_load(cluster: Cluster, arguments: argparse.Namespace, calls: list[Call]) -> None:
    cluster.create_cluster(arguments.faults, 4 * arguments.faults + 2)
    for number, timeout in enumerate(["10s", "10s", "400ms"], 1):  # The last one abandons many writes.
        cluster.add_gateway(f"gateway-{number}", timeout)
    cluster.add_host("client", "workstation")
    scoped_token = cluster.require_success("token", "add", "reader", "-c", "gateway-1/gateway.toml", "--allow", "read:hot/blind").strip()
    scoped_connection = Connection(cluster.ports["gateway-1"], scoped_token)
    liar_ids = cluster.server_ids[: arguments.faults if arguments.liars is None else arguments.liars]
    cluster.set_liar_behavior("honest")
    for liar_id in liar_ids:
        cluster.replace_with_liar(liar_id)
    wait_until(lambda: scoped_connection.send_request("GET", "/v1/records/hot/blind").status == 404, 60, "the scoped token is valid")

    load = Load(cluster, arguments.seed)
    load.calls = calls
    threading.excepthook = lambda failure: load.record_violation("harness", "thread", "".join(traceback.format_exception(failure.exc_value))[-900:])
    records, charts = RecordLoad(load), ChartLoad(load, arguments.seconds)
    export_intervals: list[tuple[float, float]] = []
    try:
        start_load(load, records, charts, scoped_connection)
        load.start_thread(lambda _: export_backup(load, arguments.seconds / 2, export_intervals))
        inject_faults(FaultInjector(cluster, arguments.seed, liar_ids), records, arguments)
    finally:
        cluster.set_liar_behavior("stale")
        load.stop_callers()  # A call that is not recorded would look like a forgery.
    read_everything(load, records, charts)
    cluster.kill_processes(list(cluster.processes))
    read_backup(load, *export_intervals[0])


def main() -> int:
    arguments = parse_arguments()
    enter_network_namespace()
    calls: list[Call] = []
    exit_code = 0
    with Cluster(arguments.binary_directory.resolve(), arguments.directory.resolve()) as cluster:
        try:
            run_load(cluster, arguments, calls)
        except (RuntimeError, TimeoutError, IndexError):
            traceback.print_exc()
            exit_code = 2
    write_history(cluster.directory / "history.jsonl", calls)
    return print_report(calls) or exit_code


if __name__ == "__main__":
    sys.exit(main())
