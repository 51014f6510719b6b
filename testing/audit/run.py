#!/usr/bin/env python3
"""Records a whole migration under faults on a new local cluster, and checks the history."""

import argparse
import multiprocessing
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from check import report_history
from cluster import Cluster, wait_until
from editor import Editor
from edits import omit_nulls
from faults import FaultInjector
from plans import format_plan
from workload import (COLD_KEYS, HOT_KEYS, LARGE_KEYS, STATIC_KEYS, UNRETRIED_KEYS, V1_ADDRESS,
                      Client, Recorder, generate_address)

ROOT = Path(__file__).resolve().parents[2]
CLIENT_COUNT = 48
# With all clients in one interpreter, a retry waited up to 0.7 s for its lock.
CLIENTS_PER_PROCESS = 8
LARGE_ROW_CLIENT_COUNT = 16
EDITOR_COUNT = 8
PURGE_TIMEOUT_SECONDS = 30
PLAN = {"to": "v2"}


@contextmanager
def repeat_in_background(actions):
    """Calls each action in a loop on its own thread, and raises its exception on exit."""
    stopped = threading.Event()

    def repeat_action(action):
        while not stopped.is_set():
            action()

    with ThreadPoolExecutor(len(actions)) as executor:
        futures = [executor.submit(repeat_action, action) for action in actions]
        try:
            yield
        finally:
            stopped.set()
            for future in futures:
                future.result()


@contextmanager
def repeat_in_subprocess(actions):
    """As repeat_in_background, so that these actions and others share no interpreter lock."""
    context = multiprocessing.get_context("fork")
    stopped = context.Event()

    def repeat_actions():
        with repeat_in_background(actions):
            stopped.wait()

    process = context.Process(target=repeat_actions)
    process.start()
    try:
        yield
    finally:
        stopped.set()
        process.join()
    if process.exitcode:
        raise RuntimeError(f"client process {process.pid} exited with {process.exitcode}")


class Audit:
    """A subclass starts the cluster, and has the method record_history."""

    def __init__(self, cluster, recorder, options):
        self.cluster = cluster
        self.recorder = recorder
        self.options = options
        self.faults = FaultInjector(cluster, recorder)

    def run_command(self, command_type, delay_seconds=1.5, is_switch=False, plan=None, **fields):
        start = time.monotonic()
        if command_type in ("advance", "rollback"):
            fields = {"decide_at": self.options.decide_at,
                      "allow_saturated": self.options.allow_saturated, **fields}
        if plan:
            fields.update(file_name="audit.yaml", plan_text=format_plan(plan))
        epoch = self.cluster.run_command({"type": command_type, **omit_nulls(fields)})
        self.recorder.append_record("command", start, name=command_type, epoch=epoch,
                                    is_switch=is_switch, plan=plan)
        print(f"epoch {epoch}: {command_type} {fields.get('to', '')}"
              f" ({time.monotonic() - start:.1f} s)", file=sys.stderr)
        time.sleep(delay_seconds)

    def list_node_faults(self):
        """Returns one action per set of Raft groups, so that a group loses one disk at a time."""
        return [partial(self.faults.inject_node_fault, *nodes)
                for nodes in (["control"], ["store", "a"], ["store", "b"])]

    def record_epochs(self):
        entries = wait_until(lambda: self.cluster.call_control_leader("GET", "/v1/history"),
                             "control history")
        self.recorder.append_record(
            "epochs", time.monotonic(),
            epochs=[{**entry["epoch"], "time_millis": entry["time_millis"]} for entry in entries])


class MigrationAudit(Audit):
    def __init__(self, cluster, recorder, options):
        settings = {"jvm_options": options.jvm_options,
                    "switch_interval_ms": options.switch_interval_ms}
        cluster.start_cluster(options.shards, settings)
        recorder.append_record("settings", time.monotonic(), **settings)
        super().__init__(cluster, recorder, options)
        self.switch_seconds = options.switch_seconds
        self.bulk_clients = [Client(f"bulk{index}", cluster, recorder) for index in range(32)]

    def visit_keys(self, keys, action):
        def visit_partition(index, client):
            for key in keys[index::len(self.bulk_clients)]:
                action(client, key)

        with ThreadPoolExecutor(len(self.bulk_clients)) as executor:
            list(executor.map(visit_partition, range(len(self.bulk_clients)), self.bulk_clients))

    def read_all_rows(self, *shapes):
        self.visit_keys(HOT_KEYS + COLD_KEYS + LARGE_KEYS + UNRETRIED_KEYS,
                        lambda client, key: [client.read_row(key, shape) for shape in shapes])

    def record_v1_files(self, is_purged):
        """After the purge, this waits for the replicas that had a fault during it."""
        start = time.monotonic()
        while ((paths := self.cluster.search_files(V1_ADDRESS)) and is_purged
               and time.monotonic() < start + PURGE_TIMEOUT_SECONDS):
            time.sleep(1)
        self.recorder.append_record("v1_files", start, paths=paths)

    def record_memory(self):
        for node_id in self.cluster.find_node_ids("store"):
            if memory := self.cluster.measure_memory(node_id):
                self.recorder.append_record("memory", time.monotonic(), node_id=node_id, **memory)
        time.sleep(1)

    def record_row_count(self):
        """No write may be running. The scan's initial delay lets every leader report."""
        self.bulk_clients[0].scan_table()
        self.recorder.append_record("row_count", time.monotonic(),
                                    row_count=self.cluster.get_status()["work"]["row_count"])

    def resume_purge_with_kills(self):
        node_ids = [random.choice(list(filter(self.cluster.list_split_stores,
                                              self.cluster.find_node_ids("store", site))))
                    for site in "ab"]
        with ThreadPoolExecutor(len(node_ids)) as executor:
            kills = executor.map(self.faults.kill_during_purge, node_ids,
                                 [self.cluster.list_split_stores(node_id) for node_id in node_ids])
            self.run_command("resume", delay_seconds=0)
            list(kills)

    def start_migration(self):
        self.run_command("start", plan=PLAN)

    def read_and_delete_static_rows(self):
        self.visit_keys(STATIC_KEYS, lambda client, key: (
            client.read_row(key, random.choice(["v1", "v2"])), client.write_row("DELETE", key, "v2")))

    def advance_to_read_flip(self):
        self.run_command("advance", to="dual-shape")
        self.run_command("advance", to="backfill", delay_seconds=0.5)
        self.run_command("rollback", to="dual-shape", delay_seconds=0)
        self.run_command("advance", to="read-flip")

    def switch_sites(self, duration_seconds):
        run_switch = partial(self.run_command, delay_seconds=0.2, is_switch=True)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            run_switch("advance", to="site-cutover")
            run_switch("rollback", to="read-flip")

    def run_migration(self):
        node_faults = [self.faults.poll_seal, *self.list_node_faults()]
        control_faults = node_faults[:2]
        link_faults = [self.faults.inject_link_fault, self.faults.cut_clients]
        all_faults = node_faults + link_faults
        drained_id = self.cluster.find_node_ids("store", "a")[0]
        with repeat_in_background(all_faults):
            self.advance_to_read_flip()
            self.run_command("advance", to="site-cutover", is_switch=True)
            self.run_command("amend", plan=PLAN, delay_seconds=0)
            self.read_and_delete_static_rows()
            self.run_command("rollback", to="baseline", force=True)
            self.read_all_rows("v1", "v2")
            self.run_command("discard", force=True)
            self.start_migration()
            self.advance_to_read_flip()
            self.cluster.run_cli("node", "drain", "--id", drained_id)
            for phase in ("backfill", "dual-shape", "expand", "baseline"):
                self.run_command("rollback", to=phase, force=True)
            self.cluster.run_cli("node", "drain", "--id", drained_id, "--undo")
            self.start_migration()
            self.advance_to_read_flip()
            self.switch_sites(self.switch_seconds)
        with repeat_in_background(node_faults):
            self.switch_sites(self.switch_seconds)
        with repeat_in_background([self.faults.poll_seal, self.faults.cut_clients]):
            self.switch_sites(self.switch_seconds)
        self.faults.restart_site("a")
        self.record_v1_files(is_purged=False)
        with repeat_in_background(all_faults):
            self.run_command("advance", to="site-cutover", is_switch=True)
            self.read_all_rows("v1", "v2")
            self.run_command("verify")
            self.run_command("pause", delay_seconds=0)
            self.run_command("advance", to="contract", force=True)
        with repeat_in_background(control_faults + link_faults):
            self.resume_purge_with_kills()
        with repeat_in_background(all_faults):
            self.run_command("detach")
        self.record_v1_files(is_purged=True)
        self.faults.kill_site("a")
        self.faults.restart_site("b")
        time.sleep(2)

    def record_history(self):
        self.visit_keys(COLD_KEYS, lambda client, key:
                        client.write_row("PUT", key, "v1", generate_address("v1")))
        self.visit_keys(LARGE_KEYS, Client.write_large_row)
        self.visit_keys(STATIC_KEYS, partial(Client.write_large_row, byte_count=60_000))
        create_client = partial(Client, cluster=self.cluster, recorder=self.recorder)
        small_row_actions = [create_client(f"client{index}").run_random_operation
                             for index in range(CLIENT_COUNT)]
        large_row_actions = [create_client(f"large{index}").run_large_row_operation
                             for index in range(LARGE_ROW_CLIENT_COUNT)]
        with ExitStack() as processes:
            for start in range(0, CLIENT_COUNT, CLIENTS_PER_PROCESS):
                processes.enter_context(
                    repeat_in_subprocess(small_row_actions[start:start + CLIENTS_PER_PROCESS]))
            processes.enter_context(
                repeat_in_subprocess([create_client("scanner").scan_table, self.record_memory]))
            processes.enter_context(repeat_in_subprocess(
                [Editor(f"editor{index}", self.cluster, self.recorder).edit_random_row
                 for index in range(EDITOR_COUNT)]))
            self.run_command("throttle", rows_per_second_max=1200)
            # The large writes would fill the slowed link, and the memory for retained changes.
            self.faults.interrupt_copy(self.start_migration)
            processes.enter_context(repeat_in_subprocess(large_row_actions))
            self.run_migration()
        self.read_all_rows("v1", "v2")
        self.record_row_count()


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--decide-at", choices=["source", "target"],
                        help="where cutovers are decided (default: the cluster chooses)")
    parser.add_argument("--allow-saturated", action="store_true",
                        help="skip the saturation and mirror gates, so that more cutovers overlap faults")
    parser.add_argument("--jvm-options", default="-XX:ActiveProcessorCount=4",
                        help="for the nodes; the default enables I/O threads on any machine")
    parser.add_argument("--executable", type=Path, default=ROOT / "twoshape")
    return parser


def run_audit(audit_class, parser):
    """Returns the exit status."""
    options = parser.parse_args()
    if options.output_directory.exists():
        parser.error(f"output_directory {options.output_directory} exists")
    options.output_directory.mkdir(parents=True)
    history_path = options.output_directory / "history.jsonl"
    cluster = Cluster(options.executable.resolve(), options.output_directory.resolve() / "cluster")
    with history_path.open("ab", buffering=0) as file, ExitStack() as cleanup:
        cleanup.callback(cluster.run_cli, "cluster", "stop")
        audit = audit_class(cluster, Recorder(file), options)
        cleanup.callback(audit.record_epochs)  # With these, check.py also reads an aborted run.
        audit.record_history()
    return report_history(history_path)


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--switch-seconds", type=float, default=30,
                        help="duration of each of the three series of site switches")
    parser.add_argument("--switch-interval-ms", type=int,
                        help="the nodes' switch_interval_ms; 0 gives back-to-back switches")
    return run_audit(MigrationAudit, parser)


if __name__ == "__main__":
    sys.exit(main())
