"""Injects one fault at a time, beside the liars. Each stays within the fault model of docs/guarantees.md."""

import random
import shutil
import signal
import time
from collections.abc import Callable

from cluster import Cluster, wait_until

BEHAVIORS = ["forge", "stale", "stale", "equivocate", "false-commit", "not-found", "wrong-record", "ignore-promises", "forge-base", "forge-table",
             "false-once-committed", "false-terms", "false-follow-ups", "corrupt-value", "withhold-value", "decline-writers", "inflate-ballots", "silent"]


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int, liar_ids: list[str]) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.liar_ids = liar_ids
        self.correct_ids = [server_id for server_id in cluster.server_ids if server_id not in liar_ids]
        self.last_server_number = len(cluster.server_ids)

    def list_faults(self) -> list[Callable[[], None]]:
        return [self.kill_some, self.kill_some, self.kill_all, self.pause_some, self.pause_clients, self.cut_servers, self.cut_one_way,
                self.lose_datagrams, self.wipe_disk, self.restore_old_disk, self.corrupt_disk, self.rotate_value_key, self.replace_server]

    def draw_servers(self) -> list[str]:
        """Half of a group is more than a quorum tolerates."""
        return self.random.sample(self.correct_ids, self.random.randint(1, len(self.cluster.server_ids) // 2))

    def draw_clients(self) -> list[str]:
        return self.random.sample(self.cluster.gateway_ids + self.cluster.agent_ids, 2)

    def restart_processes(self, names: list[str], downtime_seconds: float) -> None:
        self.cluster.kill_processes(names)
        time.sleep(downtime_seconds)
        self.cluster.start_processes(names)

    def pause_processes(self, names: list[str], seconds: float) -> None:
        self.cluster.signal_processes(names, signal.SIGSTOP)
        time.sleep(seconds)
        self.cluster.signal_processes(names, signal.SIGCONT)

    def kill_some(self) -> None:
        self.restart_processes(self.draw_servers() + self.draw_clients(), self.random.uniform(0, 4))

    def kill_all(self) -> None:
        self.restart_processes(self.correct_ids + self.draw_clients(), self.random.uniform(0, 1))

    def pause_some(self) -> None:
        for _ in range(6):
            self.pause_processes(self.draw_servers() + self.draw_clients(), self.random.choice([0.05, 0.3, 0.3, 2]))
            time.sleep(0.3)

    def pause_clients(self) -> None:
        self.pause_processes(self.draw_clients(), 11)  # longer than a call's timeout

    def cut_servers(self) -> None:
        for seconds in self.random.choice([[11], [1] * 6]):
            names = self.draw_servers()
            self.cluster.drop_packets(names, names)
            time.sleep(seconds)
        self.cluster.drop_packets()

    def cut_one_way(self) -> None:
        for _ in range(3):
            self.cluster.drop_packets(from_names=self.draw_servers())
            time.sleep(self.random.uniform(0.5, 2.5))
        self.restart_processes(self.draw_clients(), 0)
        self.cluster.drop_packets()

    def lose_datagrams(self) -> None:
        self.cluster.drop_packets(loss_percent=self.random.choice([3, 20]))
        time.sleep(6)
        self.cluster.drop_packets()

    def wipe_disk(self) -> None:
        server_id = self.random.choice(self.correct_ids)
        self.cluster.kill_processes([server_id])
        self.cluster.erase_disk(server_id)
        self.cluster.start_processes([server_id])
        time.sleep(self.random.uniform(0, 3))
        self.restart_processes(self.random.choice([[], [server_id], self.cluster.agent_ids]), 0)

    def restore_old_disk(self) -> None:
        server_id, snapshot = self.random.choice(self.correct_ids), self.cluster.directory / "snapshot"
        self.cluster.signal_processes([server_id], signal.SIGSTOP)
        time.sleep(0.3)
        shutil.copytree(self.cluster.get_data_directory(server_id), snapshot)
        self.cluster.signal_processes([server_id], signal.SIGCONT)
        time.sleep(4)
        killed_ids = self.random.choice([[server_id], self.correct_ids])
        self.cluster.kill_processes(killed_ids)
        self.cluster.erase_disk(server_id)
        snapshot.rename(self.cluster.get_data_directory(server_id))
        self.cluster.start_processes(killed_ids)
        self.cluster.wait_until_ready([server_id], 120)
        time.sleep(10)  # The fault model allows the next old disk only after that.

    def corrupt_disk(self) -> None:
        server_id = self.random.choice(self.correct_ids)
        self.cluster.kill_processes([server_id])
        paths = [path for path in self.cluster.get_data_directory(server_id).rglob("*") if path.is_file() and path.stat().st_size > 20_000]
        for path in paths:
            with open(path, "r+b") as file:
                file.seek(self.random.randrange(path.stat().st_size - 4096))
                file.write(self.random.randbytes(self.random.choice([8, 4096])))
        self.cluster.start_processes([server_id])

    def repeat_command(self, *arguments: str) -> None:
        wait_until(lambda: self.cluster.run_command(*arguments).returncode == 0, 180, f"{arguments} succeeds")

    def rotate_value_key(self) -> None:
        """No file is copied, so each gateway must fetch the key from the cluster."""
        key_id = self.cluster.add_value_key()
        self.repeat_command("fleet", "publish")
        self.repeat_command("key", "activate", key_id)

    def replace_server(self) -> None:
        """The first run of cluster apply is killed."""
        self.last_server_number += 1
        joining_id, leaving_id = f"s{self.last_server_number}", self.random.choice(self.correct_ids)
        self.cluster.add_spare_server(joining_id)
        self.correct_ids = [joining_id if server_id == leaving_id else server_id for server_id in self.correct_ids]
        arguments = ["cluster", "apply", "--inventory", self.cluster.write_inventory(self.liar_ids + self.correct_ids), f"--keep-clients=site-{leaving_id}"]
        self.cluster.run_command(*arguments, timeout_seconds=self.random.uniform(0.2, 4))
        self.restart_processes(self.random.sample(self.correct_ids, 1), 0)
        self.repeat_command(*arguments)
        self.cluster.kill_processes([leaving_id])
