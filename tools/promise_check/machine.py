"""One machine's share of a run. Every method that names a process does nothing if that process is on another machine."""

import hashlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Table = dict[str, Any]
Argument = str | int | Path

CENTERS = range(1001, 1007)
ADDED_CENTER = 1007
STOP_TIMEOUT_S = 30


@dataclass(frozen=True)
class Options:
    directory: Path
    output_directory: Path
    orbital: Path
    promise_check: Path
    upgrade_from: Path | None
    client_python: Path
    host: str
    start_unix_s: int
    first_port: int
    satellite_count: int
    finality: str
    speed: int
    time_scale: int
    rate: int
    sampling_divisor: int
    settle_s: int
    only: list[str]
    init_options: list[str]


def list_validators(center: int, numbers: Iterable[int] = range(1, 8)) -> list[str]:
    return [f"validator-{center}-{number}" for number in numbers]


def list_center_nodes(center: int) -> list[str]:
    return [f"gateway-{center}", *list_validators(center)]


def get_number(name: str) -> int:
    return int(name.rpartition("-")[2])


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_toml_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def read_toml(path: Path) -> Table:
    return tomllib.loads(path.read_text(encoding="utf-8"))


def write_toml(path: Path, table: Table) -> None:
    replace_file(path, "".join(f"{key} = {format_toml_value(value)}\n" for key, value in table.items()))


def replace_file(path: Path, text: str) -> None:
    """Running nodes reread their files, and the machine may lose power, so the replacement is atomic and synced."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(f"{path.name}.new")
    with temporary_path.open("w", encoding="utf-8") as file:
        temporary_path.chmod(0o600)
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def write_key(path: Path, seed_text: str) -> None:
    replace_file(path, f"orbital-secret-key-v1 {hashlib.sha256(seed_text.encode()).hexdigest()}\n")


class Machine:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.cluster = options.directory / "cluster"
        self.output = options.output_directory
        self.key_seed = str(options.start_unix_s)
        # A step of this machine's wall clock must not move the schedule.
        self._monotonic_start_s = time.monotonic() + options.start_unix_s - time.time()
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._subcommands: list[subprocess.Popen[str]] = []
        self._lock = threading.RLock()
        self._is_closed = False
        self._local_nodes: list[str] = []

    def get_time_s(self) -> float:
        """Returns the schedule time since the start of the mission. Each of its seconds lasts `time_scale` wall seconds."""
        return (time.monotonic() - self._monotonic_start_s) / self.options.time_scale

    def get_unix_ms(self) -> int:
        return int((self.options.start_unix_s + self.get_time_s() * self.options.time_scale) * 1000)

    def sleep_until(self, time_s: float) -> None:
        self.sleep_for(max(0, time_s - self.get_time_s()))

    def sleep_for(self, duration_s: float) -> None:
        time.sleep(duration_s * self.options.time_scale)

    def get_port(self, offset: int) -> int:
        """Returns a port above those of the nodes of genesis."""
        return self.options.first_port + self.options.satellite_count + 60 + offset

    def read_placement(self) -> None:
        addresses = read_toml(self.cluster / "cluster.toml")["processes"]
        hosts = {name: address.rpartition(":")[0].strip("[]") for name, address in addresses.items()}
        self._local_nodes = [name for name, host in hosts.items() if host == self.options.host]

    def list_local_nodes(self, *prefixes: str) -> list[str]:
        return [name for name in self._local_nodes if name.startswith(prefixes or "")]

    def select_local(self, names: Iterable[str]) -> list[str]:
        return [name for name in names if name in self._local_nodes]

    def has_clients(self, center: int) -> bool:
        """A center's recorders, HTTP server and mission gate run beside its gateway."""
        return f"gateway-{center}" in self._local_nodes

    def create_output_path(self, *parts: str) -> Path:
        path = self.output.joinpath(*parts)
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def declare_fault(self, key: str, value: object) -> None:
        """Appends `value` to the list `key` of the checker's fault file."""
        self._append_line("faults", json.dumps([key, value]))

    def report_error(self, message: str) -> None:
        self.print_progress(f"error: {message}")
        self._append_line("errors", json.dumps(f"{self.options.host} at {self.get_time_s():.0f} s: {message}"))

    def print_progress(self, message: str) -> None:
        with self._lock:
            print(f"{self.get_time_s():6.1f} {message}", flush=True)

    def _append_line(self, directory_name: str, line: str) -> None:
        with self._lock, self.create_output_path(directory_name, f"{self.options.host}.jsonl").open("a") as file:
            file.write(line + "\n")

    def run_orbital(self, *arguments: Argument, binary: Path | None = None, has_verdict: bool = False) -> str:
        """With `has_verdict`, exit status 1 is not an error if there is output, which the checker then judges."""
        command = [str(argument) for argument in [binary or self.options.orbital, *arguments]]
        with self._lock:
            if self._is_closed:
                raise RuntimeError(f"cannot run {command}: the run has ended")
            process = subprocess.Popen(
                command,
                cwd=self.options.directory,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
                # Linux divides the CPU among sessions, and that of the nodes has hundreds of runnable threads.
                start_new_session=True,
            )
            self._subcommands.append(process)
        output, error_output = process.communicate()
        if process.returncode != 0 and not (has_verdict and process.returncode == 1 and output):
            text = output[-1000:] + error_output[-1000:]
            raise RuntimeError(f"`{' '.join(command[1:])}` has exit status {process.returncode}: {text}")
        for line in error_output.splitlines():
            if line.startswith("warning"):
                self.print_progress(f"{arguments[0]}: {line}")
        return output

    def start_process(self, name: str, *command: Argument) -> None:
        with self._lock, self.create_output_path("cluster", name, "output.log").open("ab") as log:
            if self._is_closed or name in self._processes:
                raise RuntimeError(f"cannot start {name}: it is running, or the run has ended")
            self._processes[name] = subprocess.Popen(
                list(map(str, command)),
                cwd=self.options.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # The kernel sends SIGHUP to an orphaned process group that has a stopped member.
                process_group=0,
            )

    def start_nodes(self, names: Iterable[str], *subcommand: Argument, binary: Path | None = None) -> None:
        for name in self.select_local(names):
            arguments = subcommand or [name.partition("-")[0]]
            self.start_process(name, binary or self.options.orbital, *arguments, "--config", self.get_config_path(name))

    def list_processes(self, *prefixes: str) -> list[str]:
        with self._lock:
            return [name for name in self._processes if name.startswith(prefixes or "")]

    def get_process_ids(self) -> dict[str, int]:
        with self._lock:
            return {name: process.pid for name, process in self._processes.items()}

    def send_signal(self, names: Iterable[str], signal_number: int) -> None:
        with self._lock:
            for name in self._processes.keys() & set(names):
                self._processes[name].send_signal(signal_number)

    def stop_processes(self, names: Iterable[str], signal_number: int = signal.SIGKILL) -> None:
        with self._lock:
            self.reap_processes()
            stopped = {name: self._processes.pop(name) for name in names if name in self._processes}
        for process in stopped.values():
            process.send_signal(signal_number)
        for name, process in stopped.items():
            try:
                process.wait(STOP_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                process.kill()
                self.report_error(f"{name} did not exit within {STOP_TIMEOUT_S} s of signal {signal_number}")

    def reap_processes(self) -> None:
        """Only a recorder may exit by itself."""
        with self._lock:
            for name, process in list(self._processes.items()):
                if process.poll() is None:
                    continue
                del self._processes[name]
                if process.returncode != 0 or not name.startswith("recorder"):
                    self.report_error(f"{name} has exited with status {process.returncode}")

    def close_machine(self) -> None:
        with self._lock:
            self._is_closed = True
        for process in self._subcommands:
            process.kill()
        self.stop_processes(self.list_processes())

    def get_config_path(self, name: str) -> Path:
        return self.cluster / name / "node.toml"

    def get_data_directory(self, name: str) -> Path:
        return self.cluster / name / "data"

    def update_configs(self, names: Iterable[str], update: Callable[[Table], None]) -> None:
        for name in self.select_local(names):
            config = read_toml(self.get_config_path(name))
            update(config)
            write_toml(self.get_config_path(name), config)

    def set_node_options(self, names: Iterable[str], **values: object) -> None:
        self.update_configs(names, lambda config: config["node"].update(values))

    def wipe_disks(self, names: Iterable[str]) -> None:
        for name in self.select_local(names):
            shutil.rmtree(self.get_data_directory(name))
            self.get_data_directory(name).mkdir()

    def export_public_keys(self, names: Iterable[str], file_name: str = "secret.key") -> list[Path]:
        paths = [self.cluster / name / f"{file_name}.pub" for name in names]
        for path in paths:
            replace_file(path, self.run_orbital("key", "show", path.with_suffix("")))
        return paths
