#!/usr/bin/env python3
"""Records faults of whole sites, changing plans and operator errors, and checks the history."""

import json
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from cluster import Cluster, wait_until
from disks import copy_with_tar, drop_page_cache
from editor import Editor
from run import EDITOR_COUNT, ROOT, Audit, create_parser, repeat_in_background, run_audit

HOST = "127.0.0.1"
QUIET_PERIOD_SECONDS = 3
STAGING_PORT_OFFSET = 50
# A step that follows its command's reported failure must appear within this time.
OBSERVATION_SECONDS = 4


def run_in_parallel(function, values):
    with ThreadPoolExecutor(len(values)) as executor:
        return list(executor.map(function, values))


class IncidentAudit(Audit):
    def __init__(self, cluster, recorder, options):
        site = {"control": [HOST] * 3, "store": [HOST] * 3}
        cluster.initialize_cluster(HOST, {
            "shards": options.shards, "first_port": options.first_port,
            "schema": str(ROOT / "examples/shipments.yaml"), "sites": {"a": site, "b": site},
            "settings": {"memory_mib": 512, "link_emulation": True,
                         "quiet_period_ms": QUIET_PERIOD_SECONDS * 1000,
                         "jvm_options": f"{options.jvm_options} -Dtwoshape.rehearsal=false"}})
        super().__init__(cluster, recorder, options)
        self.editors = [Editor(f"editor{index}", cluster, recorder, has_stage=True)
                        for index in range(EDITOR_COUNT)]
        self.work_directory = cluster.directory.parent

    def record_incident(self, name, **facts):
        self.recorder.append_record("incident", time.monotonic(), name=name, **facts)
        print(f"{name}: {json.dumps(facts)}", file=sys.stderr)

    def read_all_rows(self):
        run_in_parallel(Editor.read_rows, self.editors)

    def set_shapes(self, *shapes):
        for editor in self.editors:
            with editor.lock:
                editor.shapes = shapes

    def get_phase(self):
        return wait_until(lambda: not (status := self.cluster.get_status())["sealed"]
                          and status["phase"], "end of the seal")

    def return_to_read_flip(self):
        if (phase := self.get_phase()) != "read-flip":
            self.run_command("rollback" if phase == "site-cutover" else "advance", to="read-flip",
                             delay_seconds=0)

    def read_rows_at_standby(self):
        self.run_command("advance", to="site-cutover", delay_seconds=0)
        self.read_all_rows()
        self.return_to_read_flip()

    def restart_nodes(self, node_ids, action=lambda node_id: None, get_environment=lambda _: {}):
        """Calls action for each node while all are down, and returns the results."""
        self.cluster.kill_nodes(node_ids)
        results = run_in_parallel(action, node_ids)
        run_in_parallel(lambda node_id: self.cluster.run_cli(
            "node", "start", "--id", node_id, environment=get_environment(node_id)), node_ids)
        run_in_parallel(self.cluster.wait_until_ready, node_ids)
        return results

    def fail_fsync(self, site):
        """Every replica fails an fsync, restarts, takes writes, and then loses its page cache."""
        library = self.work_directory / "fsync_fault.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, ROOT / "testing/audit/fsync_fault.c"],
                       check=True)
        node_ids = self.cluster.find_node_ids("store", site)
        directories = {node_id: self.work_directory / f"fsync-{node_id}" for node_id in node_ids}
        for directory in directories.values():
            directory.mkdir()

        def get_environment(node_id):
            return {"LD_PRELOAD": library, "FSYNC_FAULT_DIRECTORY": directories[node_id]}

        self.restart_nodes(node_ids, get_environment=get_environment)
        time.sleep(2)
        for directory in directories.values():
            (directory / "fail").touch()
        # The last node may have nothing to write once the others have stopped.
        wait_until(lambda: sum(map(self.cluster.is_running, node_ids)) <= 1, "exit after a failed fsync")
        self.restart_nodes(node_ids, lambda node_id: (directories[node_id] / "fail").unlink(),
                           get_environment)
        time.sleep(4)
        lost_byte_counts = self.restart_nodes(node_ids, lambda node_id: drop_page_cache(
            directories[node_id] / "trace", self.cluster.get_data_directory(node_id) / "log"))
        self.record_incident("failed_fsync", site=site, lost_byte_counts=lost_byte_counts)

    def delete_disk(self, node_id):
        shutil.rmtree(self.cluster.get_data_directory(node_id))

    def copy_bundle(self, node_id):
        self.delete_disk(node_id)
        shutil.copytree(self.cluster.directory / f"hosts/{HOST}/data/node-{node_id}",
                        self.cluster.get_data_directory(node_id))

    def create_backup(self, node_id):
        copy_with_tar(self.cluster.get_data_directory(node_id), self.work_directory / f"backup-{node_id}")

    def restore_backup(self, node_id):
        self.delete_disk(node_id)
        (self.work_directory / f"backup-{node_id}").rename(self.cluster.get_data_directory(node_id))

    def audit_fsync(self):
        self.fail_fsync("a")
        self.read_all_rows()
        self.fail_fsync("b")
        self.read_rows_at_standby()

    def audit_standby(self):
        store_ids = self.cluster.find_node_ids("store", "b")
        self.restart_nodes(store_ids, self.create_backup)
        time.sleep(3)
        self.restart_nodes(store_ids, self.restore_backup)
        self.read_rows_at_standby()
        # These backups are of running nodes, from the site's time as the primary.
        self.run_command("advance", to="site-cutover")
        run_in_parallel(self.create_backup, store_ids)
        self.return_to_read_flip()
        for node_ids, damage_disk in [(store_ids, self.restore_backup), (store_ids, self.delete_disk),
                                      (self.cluster.find_node_ids(site="b"), self.copy_bundle)]:
            time.sleep(3)
            self.restart_nodes(node_ids, damage_disk)
            self.record_incident("standby_loss", damage=damage_disk.__name__)
            self.read_rows_at_standby()

    def audit_bootstrap(self):
        """The clients keep sending requests while the primary's disks hold only bootstrap markers."""
        for role in ("store", None):
            node_ids = self.cluster.find_node_ids(role, "a")
            self.cluster.kill_nodes(node_ids)
            run_in_parallel(self.create_backup, node_ids)
            run_in_parallel(self.copy_bundle, node_ids)
            with self.cluster.run_nodes(node_ids):
                for node_id in node_ids:
                    wait_until(lambda: self.cluster.call_node(node_id, "GET", "/healthz")[0] == 200,
                               f"start of node {node_id}")
                time.sleep(8)
            self.restart_nodes(node_ids, self.restore_backup)
            self.record_incident("reprovisioned_primary", node_ids=node_ids)
            self.read_all_rows()

    def audit_staging(self):
        """Runs a copy on other ports: first without `cluster readdress`, and then with it."""
        staging = Cluster(self.cluster.executable, self.work_directory / "staging")
        node_ids = self.cluster.find_node_ids()
        self.cluster.kill_nodes(node_ids)
        shutil.copytree(self.cluster.directory, staging.directory)
        self.cluster.run_cli("node", "start", "--host", HOST)
        config = json.loads((self.cluster.directory / "cluster.json").read_text())
        for node in config["nodes"]:
            node["port"] += STAGING_PORT_OFFSET
            node["http_port"] += STAGING_PORT_OFFSET
        (staging.directory / "cluster.json").write_text(json.dumps(config))
        with staging.run_nodes(node_ids) as processes, suppress(TimeoutError):
            wait_until(lambda: all(process.poll() for process in processes), "refusal to start", 15)
        staging.run_cli("cluster", "stop")
        staging.run_cli("cluster", "readdress", "--keep-tokens")
        staging.load_config()
        with staging.run_nodes(node_ids):
            run_in_parallel(staging.wait_until_ready, node_ids)
            epoch = staging.run_command({"type": "advance", "to": "site-cutover"})
            statuses = [staging.call_node(node_ids[-1], "DELETE", "/v1/tables/shipments/rows/"
                                          f"{key}?shape=v1&epoch={epoch}", timeout_seconds=15)[0]
                        for key in self.editors[0].keys]
        self.record_incident("staging_copy", deleted_row_count=statuses.count(200), phase=self.get_phase(),
                             exited_node_ids=[node_id for node_id in node_ids
                                              if not self.cluster.is_running(node_id)])
        shutil.rmtree(staging.directory / "data")
        self.read_all_rows()

    def audit_java(self):
        process_directory = Path(f"/proc/{self.cluster.read_nodes()[1]['pid']}")
        library_directory = next(path.parent for link in (process_directory / "fd").iterdir()
                                 if (path := link.resolve()).suffix == ".jar")
        output_path = self.work_directory / "java-calls.jsonl"
        with output_path.open("w") as output, subprocess.Popen(
                [(process_directory / "exe").resolve(), "--enable-native-access=ALL-UNNAMED", "-cp",
                 library_directory / "*", ROOT / "testing/audit/CancelAndResume.java", self.cluster.directory],
                stdin=subprocess.PIPE, stdout=output) as process:
            wait_until(lambda: output_path.stat().st_size or process.poll(), "first Java call")
            for node_id in self.cluster.find_node_ids("store", "a"):
                self.faults.freeze_node(node_id)
                self.faults.cut_clients()
                self.faults.kill_node(node_id)
                self.run_command("advance", to="site-cutover", delay_seconds=0)
                self.return_to_read_flip()
        if process.returncode:
            raise RuntimeError(f"CancelAndResume.java exited with {process.returncode}")
        for line in output_path.read_text().splitlines():
            self.recorder.append_record("java_call", time.monotonic(), **json.loads(line))

    def record_cutover(self, disturbance, process, repair=lambda: None):
        output = process.communicate()[0]
        repair()
        time.sleep(OBSERVATION_SECONDS)
        self.record_incident("disturbed_cutover", disturbance=disturbance, phase=self.get_phase(),
                             exit_status=process.returncode, output=output[-300:])
        self.return_to_read_flip()

    def audit_commands(self):
        start_cli, node_ids = self.cluster.start_cli, self.cluster.find_node_ids()
        processes = [start_cli("migrate", "rollback") for _ in range(2)]
        outputs = [process.communicate()[0] for process in processes]
        self.record_incident("concurrent_rollbacks", phase=self.get_phase(), outputs=outputs)
        self.return_to_read_flip()

        def set_cuts(cuts):
            run_in_parallel(lambda node_id: self.faults.set_cuts(node_id, "cut_stores", cuts), node_ids)

        def start_blocked_cutover(timeout):
            sides = [self.cluster.find_node_ids("store", site) for site in "ab"]
            set_cuts([sides, sides[::-1]])
            time.sleep(1)
            process = start_cli("migrate", "advance", "--to", "site-cutover", "--timeout", timeout)
            wait_until(lambda: self.cluster.get_status().get("goal"), "goal of the cutover")
            return process

        self.record_cutover("timeout", start_blocked_cutover("2s"), partial(set_cuts, []))
        process = start_blocked_cutover("3s")
        process.kill()
        self.faults.kill_node(self.cluster.control_leader_id, partial(time.sleep, 3))
        self.record_cutover("killed command and leader", process, partial(set_cuts, []))
        process = start_blocked_cutover("60s")
        self.cluster.run_cli("migrate", "cancel")
        self.record_cutover("cancel", process, partial(set_cuts, []))
        process = start_blocked_cutover("60s")
        self.cluster.run_cli("migrate", "pause")
        set_cuts([])
        time.sleep(OBSERVATION_SECONDS)
        self.record_incident("paused_cutover", phase=self.get_phase())
        self.cluster.run_cli("migrate", "resume")
        self.record_cutover("resume", process)
        for timeout_ms in (50, 150, 400, 900):  # Without the mirror gate, these end mid-cutover.
            time.sleep(2.5)
            timeout = f"{round(timeout_ms * random.uniform(0.6, 1.4))}ms"
            self.record_cutover(timeout, start_cli("migrate", "advance", "--timeout", timeout,
                                                   "--allow-saturated"))

        node_id = random.choice(self.cluster.find_node_ids("store"))
        self.faults.kill_node(node_id, lambda: self.record_incident(
            "partial_verification", node_id=node_id, output=self.cluster.run_cli("migrate", "verify")))

    def audit_attempts(self):
        def change_plan(command_type, revision):
            self.run_command(command_type, plan={"to": "v2", "revision": revision}, delay_seconds=0)
            self.read_all_rows()

        with repeat_in_background(self.list_node_faults()):
            self.run_command("throttle", rows_per_second_max=200, delay_seconds=0)
            change_plan("amend", 2)
            change_plan("amend", 3)
            self.run_command("rollback", to="baseline", force=True)
            change_plan("start", 4)
            self.run_command("rollback", to="baseline", force=True, delay_seconds=0)
            self.run_command("discard", force=True, delay_seconds=0)
            self.read_all_rows()
            change_plan("start", 5)
            self.run_command("advance", to="dual-shape", delay_seconds=6)
            self.run_command("advance", to="backfill", delay_seconds=0.5)
            change_plan("amend", 6)
            self.run_command("advance", to="site-cutover")
            change_plan("amend", 7)
            self.run_command("throttle", rows_per_second_max=0, delay_seconds=0)
            self.return_to_read_flip()

    def audit_contract(self):
        self.run_command("advance", to="site-cutover")
        with self.cluster.start_cli("migrate", "advance", "--to", "contract", "--yes") as process:
            wait_until(lambda: self.cluster.get_status().get("goal"), "goal of the contract")
            process.kill()
        self.set_shapes("v2")
        with ExitStack() as locks:
            for editor in self.editors:  # A retry of an old write would count as v1 traffic.
                locks.enter_context(editor.lock)
            time.sleep(QUIET_PERIOD_SECONDS + OBSERVATION_SECONDS)
            step = self.cluster.get_status().get("next_step") or {"gates": []}
            self.record_incident(
                "killed_contract", phase=self.get_phase(),
                closed_gates=[gate["name"] for gate in step["gates"] if not gate["open"]])
            self.run_command("advance", to="contract", delay_seconds=0)
        with repeat_in_background(self.list_node_faults()):
            self.run_command("start", plan={"to": "v3"}, delay_seconds=0)
            self.set_shapes("v2", "v3")
            self.run_command("advance", to="dual-shape", delay_seconds=8)
            self.read_all_rows()
            self.run_command("advance", to="contract", force=True)
            self.set_shapes("v3")
            time.sleep(8)

    def record_history(self):
        with repeat_in_background([editor.edit_random_row for editor in self.editors]):
            time.sleep(3)
            self.run_command("start", plan={"to": "v2", "revision": 1})
            self.run_command("advance", to="read-flip")
            for part in self.options.parts:
                print(f"part {part}", file=sys.stderr)
                getattr(self, f"audit_{part}")()
        self.read_all_rows()


def main():
    parts = [name.removeprefix("audit_") for name in vars(IncidentAudit) if name.startswith("audit_")]
    parser = create_parser(__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts, help="contract must be last")
    parser.add_argument("--first-port", type=int, default=7600,
                        help=f"{STAGING_PORT_OFFSET + 24} loopback ports from this one must be free, and not ephemeral")
    return run_audit(IncidentAudit, parser)


if __name__ == "__main__":
    sys.exit(main())
