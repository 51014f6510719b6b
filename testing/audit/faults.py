"""Faults on real processes. Each method returns once its fault is repaired."""

import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from cluster import ROUND_TRIP_MICROS, wait_until
from disks import copy_with_tar, mix_backups
from workload import HOT_KEYS, Client

# In a cut, these ids stand for a site's clients, which include its nodes' HTTP gateways.
CLIENT_IDS = (-1, -2)
COPY_BITS_PER_SECOND = 16_000_000
# Compressed. A copy with less progress is resumed from its first key.
COPY_PROGRESS_BYTES = 6_500_000
# Longer than a transfer's timeout of 5 s.
COPY_CUT_SECONDS = 6
CHECKPOINT_TIMEOUT_SECONDS = 6


class FaultInjector:
    def __init__(self, cluster, recorder):
        self.cluster = cluster
        self.recorder = recorder
        self.sealed = threading.Event()
        self.link_bits_per_second = 0
        self.cuts_by_node = {node_id: {} for node_id in cluster.find_node_ids()}
        self.cut_locks = {node_id: threading.Lock() for node_id in cluster.find_node_ids()}

    def poll_seal(self):
        if self.cluster.call_control_leader("GET", "/v1/status").get("sealed"):
            self.sealed.set()
        else:
            self.sealed.clear()
        time.sleep(0.01)

    def wait_for_trigger(self):
        """Waits for a random time, which a seal shortens so that faults start inside switches."""
        time.sleep(random.uniform(0.5, 2))
        self.sealed.wait(random.uniform(0, 2))

    def inject_node_fault(self, role, site=None):
        self.wait_for_trigger()
        node_id = random.choice(self.cluster.find_node_ids(role, site))
        if role == "control" and random.random() < 0.7:
            node_id = self.cluster.control_leader_id
        faults = [self.kill_node, self.freeze_node, self.wipe_disk, self.restore_old_disk,
                  self.restore_running_copy, self.restore_mixed_files]
        fault = random.choice(faults + ([self.read_from_deposed_leader] if role == "store" else []))
        start = time.monotonic()
        fault(node_id)
        self.cluster.wait_until_ready(node_id)
        self.recorder.append_record("fault", start, name=fault.__name__, node_id=node_id)

    def freeze_node(self, node_id, action=lambda: time.sleep(random.uniform(0.3, 3))):
        self.cluster.send_signal(node_id, signal.SIGSTOP)
        try:
            action()
        finally:
            self.cluster.send_signal(node_id, signal.SIGCONT)

    def kill_node(self, node_id, action=lambda: None):
        self.cluster.send_signal(node_id, signal.SIGKILL)
        time.sleep(random.uniform(0.5, 1.5))
        action()
        self.cluster.run_cli("node", "start", "--id", node_id)

    def wipe_disk(self, node_id):
        self.kill_node(node_id, lambda: shutil.rmtree(self.cluster.get_data_directory(node_id)))

    def create_backup(self, node_id, is_frozen=True):
        backup_directory = self.cluster.directory.parent / f"backup-{node_id}-{time.monotonic_ns()}"
        copy_files = partial(copy_with_tar, self.cluster.get_data_directory(node_id), backup_directory)
        if is_frozen:  # SIGSTOP is asynchronous.
            self.freeze_node(node_id, lambda: (time.sleep(0.1), copy_files()))
        else:
            copy_files(delay_seconds_per_mib=0.01)
        return backup_directory

    def restore_backups(self, node_id, backup_directories):
        def replace_files():
            shutil.rmtree(self.cluster.get_data_directory(node_id))
            mix_backups(backup_directories, self.cluster.get_data_directory(node_id))

        self.wait_for_trigger()
        self.kill_node(node_id, replace_files)
        for directory in backup_directories:
            shutil.rmtree(directory)

    def restore_old_disk(self, node_id):
        self.restore_backups(node_id, [self.create_backup(node_id)])

    def restore_running_copy(self, node_id):
        self.restore_backups(node_id, [self.create_backup(node_id, is_frozen=False)])

    def restore_mixed_files(self, node_id):
        """Mixes two backups. A checkpoint separates them if the node writes one in time."""
        def list_checkpoint_times():
            return {path: path.stat().st_mtime_ns for pattern in ("*.manifest", "control-state")
                    for path in self.cluster.get_data_directory(node_id).glob(f"state/{pattern}")}

        first_backup = self.create_backup(node_id)
        with suppress(TimeoutError, FileNotFoundError):
            times = list_checkpoint_times()
            wait_until(lambda: list_checkpoint_times() != times, "checkpoint", CHECKPOINT_TIMEOUT_SECONDS)
        self.restore_backups(node_id, [first_backup, self.create_backup(node_id)])

    def kill_during_purge(self, node_id, split_stores):
        """Kills the node as soon as one of split_stores has lost its companion files."""
        wait_until(lambda: split_stores - self.cluster.list_split_stores(node_id),
                   f"purge on node {node_id}", interval_seconds=0.001)
        start, remaining_stores = time.monotonic(), []
        self.kill_node(node_id,
                       lambda: remaining_stores.extend(self.cluster.list_split_stores(node_id)))
        self.cluster.wait_until_ready(node_id)
        self.recorder.append_record("fault", start, name="kill_during_purge", node_id=node_id,
                                    unpurged_store_count=len(remaining_stores))

    def set_cuts(self, node_id, fault_name, cuts):
        """Replaces one fault's (source ids, target ids) pairs. The timeout exceeds any freeze."""
        with self.cut_locks[node_id]:
            self.cuts_by_node[node_id][fault_name] = cuts
            all_cuts = [{"from_node_ids": source, "to_node_ids": target}
                        for pairs in self.cuts_by_node[node_id].values() for source, target in pairs]
            body = {"round_trip_micros": ROUND_TRIP_MICROS, "cuts": all_cuts,
                    "replication_bits_per_second": self.link_bits_per_second}
            return self.cluster.call_node(node_id, "PUT", "/v1/link-conditions", body, 30)[0]

    def limit_link(self, bits_per_second):
        self.link_bits_per_second = bits_per_second
        for node_id in self.cluster.find_node_ids():
            self.set_cuts(node_id, "limit_link", [])

    def kill_copying_leader(self, site, shard_index):
        node_id = wait_until(
            lambda: next((shard["status"]["leader_id"]
                          for shard in self.cluster.get_status()["shards"] if shard.get("status")
                          and (shard["site"], shard["shard"]) == (site, shard_index)), None),
            f"leader of shard {shard_index} at site {site}")
        start = time.monotonic()
        self.kill_node(node_id)
        self.cluster.wait_until_ready(node_id)
        self.recorder.append_record("fault", start, name="kill_copying_leader", node_id=node_id)

    def interrupt_copy(self, start_copy):
        """Slows a site copy, and then kills a leader at each site and cuts the link, in any order."""
        def find_advanced_copies():
            statuses = self.cluster.list_copying_shards()
            return all(status["replication"]["copied_bytes"] > COPY_PROGRESS_BYTES
                       for status in statuses) and statuses

        self.limit_link(COPY_BITS_PER_SECOND)
        start = time.monotonic()
        start_copy()
        statuses = wait_until(find_advanced_copies, f"{COPY_PROGRESS_BYTES} bytes of each copy")
        sides = [self.cluster.find_node_ids(site=site) for site in "ab"]
        faults = [partial(self.kill_copying_leader, site, random.choice(statuses)["shard"])
                  for site in "ab"]
        faults.append(partial(self.cut_links, "cut_sites", sides, COPY_CUT_SECONDS))
        with ThreadPoolExecutor(len(faults)) as executor:
            futures = []
            for fault in random.sample(faults, len(faults)):
                futures.append(executor.submit(fault))
                time.sleep(random.uniform(0.5, 2))
            for future in futures:
                future.result()
        self.limit_link(0)
        wait_until(lambda: not self.cluster.list_copying_shards(), "end of the copy")
        self.recorder.append_record(
            "copy", start, started_count=self.cluster.count_log_messages("copying shard"),
            resumed_count=self.cluster.count_log_messages("resuming the copy"))

    def read_from_deposed_leader(self, node_id):
        """Resumes an isolated, frozen node with queued reads that follow its successors' writes."""
        peer_ids = sorted(set(self.cluster.find_node_ids(
            "store", self.cluster.nodes[node_id]["site"])) - {node_id})

        def read_row(key):
            client = Client("probe", self.cluster, self.recorder)
            client.node_id = node_id
            client.send_attempt({"method": "GET", "key": key, "shape": "default"})

        def queue_reads():
            time.sleep(1.5)
            futures.extend(executor.submit(read_row, key) for key in HOT_KEYS)
            time.sleep(0.2)

        futures = []
        with ThreadPoolExecutor(len(HOT_KEYS)) as executor:
            cuts = [(peer_ids, [node_id])]
            list(executor.map(lambda peer_id: self.set_cuts(peer_id, "depose", cuts), peer_ids))
            self.freeze_node(node_id, queue_reads)
            time.sleep(0.5)
            for peer_id in peer_ids:
                self.set_cuts(peer_id, "depose", [])
            for future in futures:
                future.result()

    def inject_link_fault(self):
        time.sleep(random.uniform(1, 5))
        self.wait_for_trigger()
        node_ids = self.cluster.find_node_ids()
        isolated_id = random.choice([self.cluster.control_leader_id, random.choice(node_ids)])
        name, sides = random.choice([
            ("cut_sites", [self.cluster.find_node_ids(site=site) for site in "ab"]),
            ("isolate_node", [[isolated_id], sorted(set(node_ids) - {isolated_id})])])
        self.cut_links(name, sides, random.uniform(0.3, 2.5))

    def cut_clients(self):
        """Outlasts the pause limit, so only relaying completes a write in time."""
        self.wait_for_trigger()
        site_ids = self.cluster.find_node_ids("store", random.choice("ab"))
        sides = [random.sample(CLIENT_IDS, random.randint(1, 2)),
                 random.choice([site_ids, [random.choice(site_ids)]])]
        self.cut_links("cut_clients", sides, random.uniform(2.5, 4))

    def cut_links(self, name, sides, duration_seconds):
        """Drops the messages between the two sides, in one direction or both."""
        node_ids = self.cluster.find_node_ids()
        cuts = random.sample([sides, sides[::-1]], random.randint(1, 2))

        def cut_and_heal(node_id):
            status = self.set_cuts(node_id, name, cuts)
            time.sleep(duration_seconds)
            self.set_cuts(node_id, name, [])
            return status

        start = time.monotonic()
        with ThreadPoolExecutor(len(node_ids)) as executor:
            if 200 not in list(executor.map(cut_and_heal, node_ids)):
                raise RuntimeError(f"no node accepted cuts {cuts}")
        self.recorder.append_record("fault", start, name=name, cuts=cuts)

    def kill_site(self, site):
        for node_id in self.cluster.find_node_ids(site=site):
            self.cluster.send_signal(node_id, signal.SIGKILL)

    def restart_site(self, site):
        start = time.monotonic()
        node_ids = self.cluster.find_node_ids(site=site)
        with ThreadPoolExecutor(len(node_ids)) as executor:
            list(executor.map(self.kill_node, node_ids))
            list(executor.map(self.cluster.wait_until_ready, node_ids))
        self.recorder.append_record("fault", start, name="restart_site", site=site)
