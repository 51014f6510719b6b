#!/usr/bin/env python3
"""Records repeated site losses and promotions under load, and checks the history."""

import json
import os
import pty
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cluster import NO_REPLY, wait_until
from incidents import HOST, run_in_parallel
from lost_writes import EPOCHS_PER_PROMOTION, POSITION_BITS
from plans import format_plan
from run import ROOT, Audit, create_parser, repeat_in_subprocess, run_audit
from workload import COLD_KEYS, HOT_KEYS, UNRETRIED_KEYS, Client, generate_address

CLIENT_COUNT = 12
PHASES = ["expand", "dual-shape", "backfill", "read-flip", "site-cutover"]
PREVIEW_ROW = re.compile(r"^\d+ +(\d+) +(\d+) +(?:-|\S+ s ago) +(.+)$", re.MULTILINE)
OTHER_SITE = {"a": "b", "b": "a"}


class PacedClient(Client):
    # A node retries for longer than a client waits, so only a promotion causes a 504.
    retried_statuses = (NO_REPLY, 503)

    def run_paced_operation(self):
        self.run_random_operation()
        time.sleep(0.02)


class PromotionAudit(Audit):
    def __init__(self, cluster, recorder, options):
        site = {"control": [HOST] * 3, "store": [HOST] * 3}
        cluster.initialize_cluster(HOST, {
            "shards": options.shards, "first_port": options.first_port,
            "schema": str(ROOT / "examples/shipments.yaml"), "sites": {"a": site, "b": site},
            "settings": {"memory_mib": 512, "link_emulation": True,
                         "jvm_options": f"{options.jvm_options} -Dtwoshape.rehearsal=false"}})
        super().__init__(cluster, recorder, options)
        self.readers = [PacedClient(f"bulk{index}", cluster, recorder) for index in range(8)]

    def record_fault(self, name, **facts):
        self.recorder.append_record("fault", time.monotonic(), name=name, **facts)
        print(f"  {time.strftime('%T')} {name} {json.dumps(facts)}", file=sys.stderr)

    def visit_keys(self, keys, action):
        run_in_parallel(lambda index: [action(self.readers[index], key)
                                       for key in keys[index::len(self.readers)]],
                        range(len(self.readers)))

    def read_all_rows(self):
        self.visit_keys(HOT_KEYS + COLD_KEYS + UNRETRIED_KEYS,
                        lambda client, key: client.read_row(key, "default"))

    def spawn_nodes(self, node_ids):
        """Returns once the nodes answer. They need not become ready."""
        commands = [self.cluster.start_cli("node", "start", "--id", node_id, output=subprocess.DEVNULL)
                    for node_id in node_ids]
        wait_until(lambda: all(self.cluster.call_node(node_id, "GET", "/healthz")[0] == 200
                               for node_id in node_ids), f"start of nodes {node_ids}", interval_seconds=0.2)
        for command in commands:
            command.kill()
            command.wait()

    def set_site_cuts(self, node_ids, is_cut):
        sides = [self.cluster.find_node_ids(site=site) for site in "ab"]
        cuts = [sides, sides[::-1]] if is_cut else []
        run_in_parallel(lambda node_id: self.faults.set_cuts(node_id, "site", cuts), node_ids)

    def start_switch(self, primary_site, target_site):
        """Returns during the seal, or shortly after it."""
        decision_site = self.options.decide_at or random.choice(["source", "target"])
        command = ({"type": "advance", "to": "site-cutover"} if primary_site != target_site
                   else {"type": "rollback", "to": "read-flip"})
        body = {"id": f"switch-{time.monotonic_ns()}", "operator": "audit",
                "command": {**command, "decide_at": decision_site, "allow_saturated": True}}
        store_id = random.choice(self.cluster.find_node_ids("store", primary_site))
        epoch = self.cluster.get_status()["epoch"]
        wait_until(lambda: self.cluster.call_control_leader("POST", "/v1/commands", body), "command")
        wait_until(lambda: self.cluster.call_node(store_id, "GET", "/v1/epoch")[1].get("epoch", 0) > epoch,
                   "seal", interval_seconds=0.002)
        time.sleep(random.choice([0, 0, 0.01, 0.03, 0.06, 0.15, 0.4]))
        return decision_site

    def run_promotion(self, lost_site, interrupt_seconds=None):
        """Returns the output. The command is killed interrupt_seconds after its preparation."""
        with self.cluster.start_cli("cluster", "promote", "--lost-site", lost_site, "--accept-loss",
                                    "--yes") as process:
            output = ""
            for line in process.stdout:
                output += line
                if interrupt_seconds is not None and "have stopped" in line:
                    time.sleep(interrupt_seconds)
                    process.kill()
        print(output, file=sys.stderr)
        return output

    def cancel_promotion(self, lost_site):
        print(self.cluster.run_cli("cluster", "promote", "--lost-site", lost_site, "--cancel"), file=sys.stderr)

    def promote_survivor(self, lost_site, promotion_id):
        """Returns each shard's row of the final preview, or None if no promotion is needed."""
        preview = None
        for attempt in range(6):
            interrupt_seconds = random.random() ** 2 if attempt == 0 and random.random() < 0.4 else None
            output = self.run_promotion(lost_site, interrupt_seconds)
            rows = [{"epoch": int(epoch), "last_commit": int(position), "loss": loss.strip()}
                    for epoch, position, loss in PREVIEW_ROW.findall(output)]
            if rows and all(row["last_commit"] >> POSITION_BITS == promotion_id for row in rows):
                preview = rows
            if "accepts writes in epoch" in output or "needs no promotion" in output:
                return preview
            self.record_fault("interrupted_promotion" if interrupt_seconds else "refused_promotion")
            if interrupt_seconds and random.random() < 0.5:
                with suppress(RuntimeError):  # The promotion can no longer be cancelled.
                    self.cancel_promotion(lost_site)
                    self.record_fault("cancelled_promotion")
            time.sleep(2)
        raise TimeoutError(f"no promotion in {attempt + 1} attempts")

    def abandon_promotion(self, lost_site, lost_ids):
        """Prepares the survivor, and resumes it before or after the lost site has returned."""
        terminal, command_terminal = pty.openpty()
        with subprocess.Popen([self.cluster.executable, "cluster", "promote", "--lost-site", lost_site,
                               "--accept-loss", "--dir", self.cluster.directory], stdin=command_terminal,
                              stdout=command_terminal, stderr=command_terminal) as process:
            os.close(command_terminal)
            output = b""
            with suppress(OSError):  # The command has been refused.
                while b"cannot be undone" not in output:
                    output += os.read(terminal, 4096)
            print(output.decode(), file=sys.stderr)
            process.kill()
        os.close(terminal)
        steps = [lambda: self.spawn_nodes(lost_ids), lambda: time.sleep(3),
                 lambda: self.cancel_promotion(lost_site)]
        is_reversed = random.random() < 0.5
        for step in steps[::-1] if is_reversed else steps:
            step()
        self.record_fault("abandoned_promotion", is_cancelled_first=is_reversed)

    def start_step(self, phase, target_site):
        """Returns the command's type, before every shard has its epoch."""
        commands = [{"type": "amend", "file_name": "audit.yaml",
                     "plan_text": format_plan({"to": "v2", "target_site": target_site})}]
        if phase in PHASES[:2]:
            commands.append({"type": "advance"})
        if phase in PHASES[1:4]:
            commands.append({"type": "rollback", "force": True})
        body = {"id": f"step-{time.monotonic_ns()}", "operator": "audit", "command": random.choice(commands)}
        self.cluster.call_node(self.cluster.control_leader_id, "POST", "/v1/commands", body,
                               timeout_seconds=random.uniform(0.01, 0.1))
        return body["command"]["type"]

    def fail_minority(self, node_ids):
        time.sleep(random.uniform(0, 3))
        self.cluster.kill_nodes(node_ids)
        self.record_fault("kill_during_promotion", node_ids=node_ids)

    def restart_minority(self, backups):
        for node_id, backup in backups.items():
            disk = random.choice(["current", "old", "empty"])
            self.cluster.kill_nodes([node_id])
            if disk != "current":
                shutil.rmtree(self.cluster.get_data_directory(node_id))
            if disk == "old":
                backup.rename(self.cluster.get_data_directory(node_id))
            shutil.rmtree(backup, ignore_errors=True)
            self.record_fault(f"restart_on_{disk}_disk", node_id=node_id)
        self.spawn_nodes(list(backups))
        run_in_parallel(self.cluster.wait_until_ready, list(backups))

    def export_lost_rows(self, lost_site):
        path = self.cluster.directory.parent / "lost.jsonl"

        def try_export():
            try:
                return self.cluster.run_cli("export", "--lost-site", lost_site, "--shape", "v1",
                                            "--output", path) or True
            except RuntimeError as error:
                print(error, file=sys.stderr)

        wait_until(try_export, "export of the lost rows", 60, 1)
        return [json.loads(line) for line in path.read_text().splitlines()]

    def return_lost_site(self, lost_ids, survivor_ids, is_frozen):
        """The site first runs without the link, so that it cannot hear of the promotion."""
        self.set_site_cuts(survivor_ids, True)
        if is_frozen:
            for node_id in lost_ids:
                self.cluster.send_signal(node_id, signal.SIGCONT)
        else:
            self.spawn_nodes(lost_ids)
        self.record_fault("return_behind_cut_link")
        time.sleep(5)
        self.set_site_cuts(lost_ids + survivor_ids, False)
        time.sleep(2)

    def empty_nodes(self, node_ids):
        self.cluster.kill_nodes(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.cluster.get_data_directory(node_id))
        self.spawn_nodes(node_ids)

    def lose_site(self, target_site):
        status = self.cluster.get_status()
        lost_site, promotion_id = status["primary_site"], status["epoch"] // EPOCHS_PER_PROMOTION
        is_switching = status["phase"] in PHASES[3:] and random.random() < 0.6
        if is_switching:
            lost_site = random.choice("ab")
        lost_ids, survivor_ids = (self.cluster.find_node_ids(site=site)
                                  for site in (lost_site, OTHER_SITE[lost_site]))
        backups = {node_id: self.faults.create_backup(node_id)
                   for node_id in (random.choice(self.cluster.find_node_ids(role, OTHER_SITE[lost_site]))
                                   for role in ("control", "store"))}
        self.record_epochs()
        decision_site = self.start_switch(status["primary_site"], target_site) if is_switching else None
        step_start, step_type = time.monotonic(), None
        if not is_switching and random.random() < 0.6:
            step_type = self.start_step(status["phase"], target_site)
        elif not is_switching:  # The standby lags.
            self.set_site_cuts(lost_ids, True)
            time.sleep(random.uniform(0.1, 1.5))
        start, is_frozen = time.monotonic(), random.random() < 0.25
        for node_id in lost_ids:
            self.cluster.send_signal(node_id, signal.SIGSTOP)
        if not is_frozen:
            self.cluster.kill_nodes(lost_ids)
        self.record_fault("freeze_site" if is_frozen else "kill_site", site=lost_site, phase=status["phase"],
                          primary_site=status["primary_site"], decision_site=decision_site, step_type=step_type)
        if not is_frozen and not step_type and random.random() < 0.3:
            self.abandon_promotion(lost_site, lost_ids)
            run_in_parallel(self.cluster.wait_until_ready, lost_ids + survivor_ids)
            self.set_site_cuts(lost_ids + survivor_ids, False)
            return
        with ThreadPoolExecutor(1) as executor:
            failure = executor.submit(self.fail_minority, random.sample(list(backups), random.randint(0, 2)))
            preview = self.promote_survivor(lost_site, promotion_id)
            failure.result()
        store_id = min(set(self.cluster.find_node_ids("store", OTHER_SITE[lost_site])) - set(backups))
        is_promoted = preview and wait_until(lambda: self.cluster.call_node(store_id, "GET", "/v1/epoch")[1].get(
            "epoch", 0) // EPOCHS_PER_PROMOTION > promotion_id, "epoch of the promotion")
        if is_promoted:
            self.recorder.append_record("promotion", start, promotion_id=promotion_id, shards=preview,
                                        is_frozen=is_frozen)
            if step_type == "amend" and max(shard["epoch"] for shard in preview) > status["epoch"]:
                self.recorder.append_record("command", step_start, name="amend", epoch=status["epoch"] + 1,
                                            is_switch=False, plan={"to": "v2"})
        self.restart_minority(backups)
        if is_promoted and random.random() < 0.3:
            self.cluster.kill_nodes(survivor_ids)
            self.spawn_nodes(survivor_ids)
            self.record_fault("restart_promoted_site")
        self.read_all_rows()
        self.return_lost_site(lost_ids, survivor_ids, is_frozen)
        if is_promoted:
            self.recorder.append_record("export", time.monotonic(), promotion_id=promotion_id,
                                        rows=self.export_lost_rows(lost_site))
            self.empty_nodes(self.cluster.find_node_ids("store", lost_site))
        run_in_parallel(self.cluster.wait_until_ready, lost_ids + survivor_ids)
        self.set_site_cuts(lost_ids + survivor_ids, False)

    def run_round(self):
        target_site = OTHER_SITE[self.cluster.get_status()["primary_site"]]
        self.run_command("start", plan={"to": "v2", "target_site": target_site}, delay_seconds=0)
        wait_until(lambda: all((shard.get("status") or {}).get("replication", {}).get("state") == "STREAMING"
                               for shard in self.cluster.get_status()["shards"] if shard["site"] != target_site),
                   "end of the site copy", interval_seconds=0.3)
        phase = random.choices(PHASES, [1, 2, 2, 4, 4])[0]
        if phase != "expand":
            self.run_command("advance", to=phase, delay_seconds=0.5)
        else:
            time.sleep(2)
        self.lose_site(target_site)
        wait_until(lambda: not self.cluster.get_status()["goal"], "end of the goal", interval_seconds=0.3)
        if PHASES.index(self.cluster.get_status()["phase"]) < 3:
            self.run_command("advance", to="read-flip", delay_seconds=0)
        self.run_command("verify", delay_seconds=0)
        self.run_command("rollback", to="baseline", force=True, delay_seconds=0)

    def record_history(self):
        self.recorder.append_record("promotion_audit", time.monotonic())
        self.faults.limit_link(0)
        self.visit_keys(COLD_KEYS, lambda client, key:
                        client.write_row("PUT", key, "v1", generate_address("v1")))
        deadline = time.monotonic() + self.options.seconds
        with repeat_in_subprocess([PacedClient(f"client{index}", self.cluster, self.recorder).run_paced_operation
                                   for index in range(CLIENT_COUNT)]):
            while time.monotonic() < deadline:
                self.run_round()
        self.read_all_rows()


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--first-port", type=int, default=7600)
    parser.add_argument("--seconds", type=float, default=300, help="no round starts after this time")
    return run_audit(PromotionAudit, parser)


if __name__ == "__main__":
    sys.exit(main())
