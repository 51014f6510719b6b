"""Controls a local cluster through the command line and the HTTP API."""

import hashlib
import http.client
import json
import os
import random
import re
import signal
import subprocess
import time
import uuid
from collections import Counter
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from run_file import decode_compressed_values

ROUND_TRIP_MICROS = 20_000
MEMORY_MIB = 512
NO_REPLY = 0


def send_request(connection, token, method, path, body=None, headers=None):
    """Returns (status, JSON body, ETag). The status is NO_REPLY after a timeout or disconnect."""
    try:
        connection.request(method, path, None if body is None else json.dumps(body).encode(),
                           {"Authorization": f"Bearer {token}", **(headers or {})})
        response = connection.getresponse()
        return response.status, json.loads(response.read() or "{}"), response.getheader("ETag")
    except (OSError, http.client.HTTPException):
        connection.close()
        return NO_REPLY, {}, None


def wait_until(condition, description, timeout_seconds=120, interval_seconds=0.02):
    """Returns the first truthy result of condition()."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not reached in {timeout_seconds} s")
        time.sleep(interval_seconds)
    return result


def file_matches(path, pattern):
    content = path.read_bytes()
    return pattern.search(content) or (
        ".run" in path.resolve().name and any(map(pattern.search, decode_compressed_values(content))))


class Cluster:
    def __init__(self, executable, directory):
        self.executable = executable
        self.directory = directory
        self.control_leader_id = 1

    def start_cluster(self, shard_count, settings):
        self.run_cli("cluster", "start", "--shards", shard_count, "--nodes-per-site", 4,
                     "--link-rtt", f"{ROUND_TRIP_MICROS // 1000}ms",
                     "--set", f"memory_mib={MEMORY_MIB}",
                     *(f"--set={name}={value}" for name, value in settings.items()
                       if value is not None))
        self.load_config()

    def initialize_cluster(self, host, topology):
        """Starts the cluster as docs/guide/deployment.md does, with bundles and bootstrap markers."""
        topology_path = self.directory.parent / "topology.yaml"
        topology_path.write_text(json.dumps(topology))
        self.run_cli("cluster", "init", topology_path)
        self.run_cli("node", "start", "--host", host)
        self.load_config()

    def load_config(self):
        self.nodes = self.read_nodes()
        self.app_token = (self.directory / "app.token").read_text().strip()
        self.operator_token = (self.directory / "operator.token").read_text().strip()

    def start_cli(self, *arguments, environment=None, output=subprocess.PIPE):
        command = [str(word) for word in (self.executable, *arguments, "--dir", self.directory)]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, text=True,
                                stderr=subprocess.STDOUT, env={**os.environ, **(environment or {})})

    def run_cli(self, *arguments, environment=None):
        """Returns the command's standard output and standard error."""
        with self.start_cli(*arguments, environment=environment) as process:
            try:
                output = process.communicate(timeout=300)[0]
            finally:
                process.kill()
        if process.returncode:
            raise RuntimeError(f"{process.args} exited with {process.returncode}: {output}")
        return output

    @contextmanager
    def run_nodes(self, node_ids):
        """Runs nodes that may never become ready, and kills them on exit."""
        with (self.directory / "logs/foreground.log").open("a") as log:
            processes = [self.start_cli("node", "run", "--id", node_id, output=log)
                         for node_id in node_ids]
        try:
            yield processes
        finally:
            for process in processes:
                process.kill()
                process.wait()

    def is_running(self, node_id):
        """Compares the command line, because another process may have reused the recorded id."""
        with suppress(OSError):
            command_line = Path(f"/proc/{self.read_nodes()[node_id]['pid']}/cmdline").read_text()
            return str(self.directory) in command_line
        return False

    def kill_nodes(self, node_ids):
        for node_id in filter(self.is_running, node_ids):
            with suppress(ProcessLookupError):
                self.send_signal(node_id, signal.SIGKILL)
        wait_until(lambda: not any(map(self.is_running, node_ids)), f"exit of nodes {node_ids}")
        time.sleep(0.5)  # A process loses its command line before its last thread ends.

    def get_data_directory(self, node_id):
        return self.directory / f"data/node-{node_id}"

    def read_nodes(self):
        config = json.loads((self.directory / "cluster.json").read_text())
        return {node["id"]: node for node in config["nodes"]}

    def find_node_ids(self, role=None, site=None):
        return [node["id"] for node in self.nodes.values()
                if role in (None, node["role"]) and site in (None, node["site"])]

    def search_files(self, pattern):
        """Returns the matching files of all nodes, including deleted ones that are still open."""
        candidates = [Path(parent, name) for parent, _, names in os.walk(self.directory)
                      for name in names]
        for node in self.read_nodes().values():
            for link in Path(f"/proc/{node['pid']}/fd").iterdir():
                with suppress(FileNotFoundError):
                    target = link.readlink()
                    if target.is_relative_to(self.directory) and target.name.endswith("(deleted)"):
                        candidates.append(link)
        paths = []
        for path in candidates:
            with suppress(OSError):  # The node has deleted or closed the file meanwhile.
                if path.is_file() and file_matches(path, pattern):
                    paths.append(str(path.resolve()))
        return paths

    def list_split_stores(self, node_id):
        """Returns the names of the node's stores that have a companion file."""
        return {name.split(".")[0]
                for name in os.listdir(self.get_data_directory(node_id) / "rows")
                if name.endswith(".companion.run")}

    def list_copying_shards(self):
        """Returns the status of each primary shard whose site copy has not ended."""
        statuses = (shard.get("status") for shard in self.get_status()["shards"])
        return [status for status in statuses
                if status and status["replication"]["state"] in ("CONNECTING", "COPYING")]

    def count_log_messages(self, text):
        return sum(path.read_text().count(text) for path in self.directory.glob("logs/*.log"))

    def measure_memory(self, node_id):
        """Returns the node's peak resident memory and mapped row files, or None if it is down."""
        process_directory = Path(f"/proc/{self.read_nodes()[node_id]['pid']}")
        try:
            peak = re.search(r"VmHWM:\s*(\d+) kB", (process_directory / "status").read_text())
            mappings = (process_directory / "maps").read_text()
        except OSError:
            return None
        return peak and {"peak_mib": int(peak[1]) // 1024,
                         "mapped_file_count": mappings.count(".run\n")}

    def send_signal(self, node_id, signal_number):
        """SIGKILL also deletes the node's boot record, so that it recovers as after a reboot."""
        os.kill(self.read_nodes()[node_id]["pid"], signal_number)
        if signal_number == signal.SIGKILL:
            self.get_boot_record_path(node_id).unlink(missing_ok=True)

    def get_boot_record_path(self, node_id):
        cluster_id = json.loads((self.directory / "cluster.json").read_text())["cluster_id"]
        name = uuid.UUID(bytes=hashlib.md5(cluster_id.encode()).digest(), version=3)
        return Path(f"/dev/shm/twoshape-{os.geteuid()}/{name}.{node_id}")

    def create_connection(self, node_id, timeout_seconds):
        node = self.nodes[node_id]
        return http.client.HTTPConnection(node["host"], node["http_port"], timeout=timeout_seconds)

    def call_node(self, node_id, method, path, body=None, timeout_seconds=1.5):
        with closing(self.create_connection(node_id, timeout_seconds)) as connection:
            return send_request(connection, self.operator_token, method, path, body)[:2]

    def call_control_leader(self, method, path, body=None):
        """Returns the reply, or {} after choosing another node for the next call."""
        status, reply = self.call_node(self.control_leader_id, method, path, body)
        if status == 200:
            return reply
        self.control_leader_id = random.choice(self.find_node_ids("control"))
        return {}

    def get_status(self):
        return wait_until(lambda: self.call_control_leader("GET", "/v1/status"), "control leader")

    def run_command(self, command):
        """Runs an operator command to its end, and returns the number of the active epoch."""
        body = {"id": str(uuid.uuid4()), "operator": "audit", "command": command}
        blockers = Counter()

        def poll_result():
            reply = self.call_control_leader("POST", "/v1/commands", body)
            blockers[reply.get("blocker", "no reply of a leader").split(":")[0]] += 1
            return reply.get("type") in ("done", "refused") and reply

        try:
            result = wait_until(poll_result, f"end of command {command}")
        except TimeoutError as error:
            raise TimeoutError(f"{error}; replies by blocker: {blockers}") from None
        if result["type"] == "refused":
            raise RuntimeError(f"command {command} was refused: {result['reason']}")
        return result["epoch"]["number"]

    def wait_until_ready(self, node_id):
        wait_until(lambda: self.call_node(node_id, "GET", "/readyz")[0] == 200,
                   f"readiness of node {node_id}")
