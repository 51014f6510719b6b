"""Controls a local cluster through the command line and the HTTP API."""

import http.client
import json
import os
import random
import subprocess
import time
import uuid
from contextlib import closing, suppress
from pathlib import Path

ROUND_TRIP_MICROS = 20_000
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


def wait_until(condition, description, timeout_seconds=120):
    """Returns the first truthy result of condition()."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not reached in {timeout_seconds} s")
        time.sleep(0.02)
    return result


class Cluster:
    def __init__(self, executable, directory):
        self.executable = executable
        self.directory = directory
        self.control_leader_id = 1

    def start_cluster(self, shard_count, jvm_options):
        self.run_cli("cluster", "start", "--shards", shard_count, "--nodes-per-site", 4,
                     "--link-rtt", f"{ROUND_TRIP_MICROS // 1000}ms", "--set", "memory_mib=512",
                     "--set", f"jvm_options={jvm_options}")
        self.nodes = self.read_nodes()
        self.app_token = (self.directory / "app.token").read_text().strip()
        self.operator_token = (self.directory / "operator.token").read_text().strip()

    def run_cli(self, *arguments):
        command = [str(word) for word in (self.executable, *arguments, "--dir", self.directory)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        if result.returncode:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")

    def read_nodes(self):
        config = json.loads((self.directory / "cluster.json").read_text())
        return {node["id"]: node for node in config["nodes"]}

    def find_node_ids(self, role=None, site=None):
        return [node["id"] for node in self.nodes.values()
                if role in (None, node["role"]) and site in (None, node["site"])]

    def search_row_files(self, pattern):
        """Returns the paths of all store nodes' row files whose content matches pattern."""
        paths = []
        for node_id in self.find_node_ids("store"):
            for path in Path(self.nodes[node_id]["data_directory"], "rows").iterdir():
                with suppress(FileNotFoundError):
                    if pattern.search(path.read_bytes()):
                        paths.append(str(path))
        return paths

    def send_signal(self, node_id, signal_number):
        os.kill(self.read_nodes()[node_id]["pid"], signal_number)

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

        def poll_result():
            reply = self.call_control_leader("POST", "/v1/commands", body)
            return reply.get("type") in ("done", "refused") and reply

        result = wait_until(poll_result, f"end of command {command}")
        if result["type"] == "refused":
            raise RuntimeError(f"command {command} was refused: {result['reason']}")
        return result["epoch"]["number"]

    def wait_until_ready(self, node_id):
        wait_until(lambda: self.call_node(node_id, "GET", "/readyz")[0] == 200,
                   f"readiness of node {node_id}")
