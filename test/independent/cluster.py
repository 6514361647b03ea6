"""Runs unchanged maskstore programs as separate processes, in a network namespace of their own."""

import dataclasses
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

NAMESPACE_VARIABLE = "INDEPENDENT_IN_NAMESPACE"
MONITOR_PORT_OFFSET = 500


def enter_network_namespace() -> None:
    """Restarts the program in a new network namespace, so that its ports and packet filters affect nothing else."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        flags = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def wait_until(condition: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s until {description}")
        time.sleep(0.1)


@dataclasses.dataclass(frozen=True)
class Response:
    status: int  # 0 after a connection error
    etag: str = ""  # without its quotes
    body: bytes = b""

    def parse_json(self) -> Any:
        return json.loads(self.body)


class Connection:
    """One caller's connection to a gateway. It never repeats a request."""

    def __init__(self, port: int, token: str = "") -> None:
        self.token = token
        self.http = http.client.HTTPConnection("127.0.0.1", port, timeout=45)

    def send_request(self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None) -> Response:
        try:
            self.http.request(method, path, body, {"Authorization": "Bearer " + self.token, **(headers or {})})
            response = self.http.getresponse()
            return Response(response.status, response.getheader("ETag", "").removeprefix("W/").strip('"'), response.read())
        except (OSError, http.client.HTTPException):
            self.http.close()
            return Response(0)


class Cluster:
    """The servers are s1, s2 and so on, each at its own site. Both repair agents keep an archive."""

    def __init__(self, binary_directory: Path, directory: Path, base_port: int = 24000) -> None:
        self.binary_directory = binary_directory
        self.directory = directory
        self.base_port = base_port
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, list[str]] = {}
        self.ports: dict[str, int] = {}
        self.server_ids: list[str] = []
        self.agent_ids = ["repair-1", "repair-2"]
        self.gateway_ids: list[str] = []

    def __enter__(self) -> "Cluster":
        self.directory.mkdir(parents=True)
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_processes(list(self.processes))

    def create_cluster(self, fault_count: int, server_count: int, partition_count: int = 64) -> None:
        self.server_ids = [f"s{number}" for number in range(1, server_count + 1)]
        for name in self.server_ids + self.agent_ids:
            self.assign_port(name)
        agent_flags = [f"--repair-agent={agent_id}=127.0.0.1:{self.ports[agent_id]}" for agent_id in self.agent_ids]
        self.require_success("init", "--inventory", self.write_inventory(self.server_ids), "--dir", "c",
                             f"--faults={fault_count}", f"--partitions={partition_count}", *agent_flags)
        for server_id in self.server_ids:
            self.start_program(server_id, "maskstore", "server", "--config", f"c/servers/{server_id}/server.toml")
        for agent_id in self.agent_ids:
            config_path = self.directory / f"c/repair/{agent_id}/repair.toml"
            config_path.write_text("archive_directory = 'archive'\n" + config_path.read_text())
            self.start_program(agent_id, "maskstore", "repair", "--config", str(config_path))
        wait_until(lambda: self.run_command("cluster", "activate").returncode == 0, 120, "cluster activate succeeds")
        self.wait_until_ready(self.server_ids, 120)

    def assign_port(self, name: str) -> int:
        return self.ports.setdefault(name, self.base_port + len(self.ports))

    def write_inventory(self, server_ids: Iterable[str]) -> str:
        rows = [f"{name},site-{name},127.0.0.1:{self.ports[name]},127.0.0.1:{self.ports[name] + MONITOR_PORT_OFFSET}\n" for name in server_ids]
        (self.directory / "inventory.csv").write_text("id,site,address,monitor_listen\n" + "".join(rows))
        return "inventory.csv"

    def add_host(self, kind: str, name: str, *flags: str) -> None:
        """Creates the bundle of a host in the directory name."""
        self.require_success("bundle", kind, "--id", name, "--site", "clinic", "--unlisted-site", "--dir", name, *flags)

    def add_gateway(self, name: str, timeout: str = "10s") -> Connection:
        port = self.assign_port(name)
        self.add_host("gateway", name, "--listen", f"127.0.0.1:{port}", "--monitor-listen", f"127.0.0.1:{port + MONITOR_PORT_OFFSET}")
        self.start_program(name, "maskstore", "gateway", "--config", f"{name}/gateway.toml", "--timeout", timeout)
        self.gateway_ids.append(name)
        self.wait_until_ready([name], 60)
        return Connection(port, self.read_token(name))

    def add_spare_server(self, name: str) -> None:
        port = self.assign_port(name)
        self.require_success("bundle", "server", "--id", name, "--site", f"site-{name}", "--address", f"127.0.0.1:{port}",
                             "--monitor-listen", f"127.0.0.1:{port + MONITOR_PORT_OFFSET}", "--dir", f"c/servers/{name}")
        self.start_program(name, "maskstore", "server", "--config", f"c/servers/{name}/server.toml")

    def replace_with_liar(self, server_id: str) -> None:
        """The liar has the cluster's secrets, and follows set_liar_behavior."""
        self.kill_processes([server_id])
        self.start_program(server_id, "maskstore-harness", "server", "--config", f"c/servers/{server_id}/server.toml",
                           "--secrets", "c/client.toml", "--behavior", "honest", "--behavior-file", "behavior")

    def set_liar_behavior(self, behavior: str) -> None:
        (self.directory / "behavior.new").write_text(behavior)
        (self.directory / "behavior.new").replace(self.directory / "behavior")

    def read_token(self, gateway_id: str) -> str:
        return (self.directory / gateway_id / "gateway.token").read_text().split()[0]

    def get_data_directory(self, server_id: str) -> Path:
        return self.directory / "c/servers" / server_id / "data"

    def erase_disk(self, server_id: str) -> None:
        shutil.rmtree(self.get_data_directory(server_id))

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, "MASKSTORE_CONFIG": "c/admin.toml", "GOMAXPROCS": "2"}

    def start_program(self, name: str, program: str, *arguments: str) -> None:
        self.commands[name] = [str(self.binary_directory / program), *arguments]
        self.start_processes([name])

    def start_processes(self, names: Iterable[str]) -> None:
        for name in names:
            with open(self.directory / f"{name}.log", "ab") as log_file:
                self.processes[name] = subprocess.Popen(self.commands[name], cwd=self.directory, env=self.get_environment(),
                                                        stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def signal_processes(self, names: Iterable[str], signal_number: int) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, names: Sequence[str]) -> None:
        self.signal_processes(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    def run_command(self, *arguments: str, stdin: bytes = b"", timeout_seconds: float = 120) -> subprocess.CompletedProcess[bytes]:
        """After timeout_seconds the command is killed, and its returncode is -9."""
        command = [str(self.binary_directory / "maskstore"), *arguments]
        try:
            return subprocess.run(command, cwd=self.directory, env=self.get_environment(), input=stdin, capture_output=True, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, -signal.SIGKILL, b"", b"killed")

    def require_success(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"maskstore {' '.join(arguments)} exited with {result.returncode}, expected 0: {result.stderr.decode()}")
        return result.stdout.decode()

    def add_value_key(self) -> str:
        """Returns the ID of the new key."""
        self.require_success("key", "add")
        return str(re.findall(r"(?m)^id = '(\w+)'", (self.directory / "c/secrets.toml").read_text())[-1])

    def wait_until_ready(self, names: Sequence[str], timeout_seconds: float) -> None:
        def is_ready(name: str) -> bool:
            return Connection(self.ports[name] + MONITOR_PORT_OFFSET).send_request("GET", "/readyz").status == 200

        wait_until(lambda: all(map(is_ready, names)), timeout_seconds, f"{names} are ready")

    def drop_packets(self, to_names: Iterable[str] = (), from_names: Iterable[str] = (), loss_percent: int = 0) -> None:
        """Replaces the packet filter. loss_percent applies to all datagrams."""
        rules = [f"th dport {self.ports[name]} drop;" for name in to_names] + [f"th sport {self.ports[name]} drop;" for name in from_names]
        rules.append(f"meta l4proto udp numgen random mod 100 < {loss_percent} drop;")
        script = f"add table ip faults\ndelete table ip faults\ntable ip faults {{ chain rules {{ type filter hook input priority 0; {' '.join(rules)} }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
