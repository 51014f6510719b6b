#!/usr/bin/env python3
"""Checks a history recorded by run.py or incidents.py. The exit status is 1 if it has a violation."""

import argparse
import gc
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from cluster import MEMORY_MIB, NO_REPLY
from edits import EDITED_KEY_PREFIX, check_edited_row
from lost_writes import Promotion
from outcomes import check_incident, check_java_calls
from plans import get_shapes
from rows import check_row

PAUSE_SECONDS_MAX = 2
DEFAULT_SWITCH_INTERVAL_MS = 2000
UNKNOWN_STATUSES = (NO_REPLY, 504)
RETRYABLE_STATUSES = (*UNKNOWN_STATUSES, 503)
FINAL_STATUSES = (200, 404, 412)
V2_DEFAULT_PHASES = ("read-flip", "site-cutover", "contract")


def group_by(records, field):
    groups = defaultdict(list)
    for record in records:
        groups[record[field]].append(record)
    return groups


def is_overlapping(first, second):
    return first["start"] <= second["end"] and second["start"] <= first["end"]


class Checker:
    """Each check_ method yields (check name, evidence)."""

    def __init__(self, records):
        by_type = group_by(records, "type")
        self.attempts, self.commands = by_type["attempt"], by_type["command"]
        self.faults, self.scans = by_type["fault"], by_type["scan"]
        self.incidents, self.java_calls = by_type["incident"], by_type["java_call"]
        # An epoch can have several entries, and the first has the time of its creation.
        self.epochs = {epoch["number"]: epoch for epoch in reversed(by_type["epochs"][0]["epochs"])}
        self.plan_steps = list(self.find_plan_steps())
        self.floor_steps = [step for step in self.plan_steps if step["raises_floor"]]
        self.attempts_by_write = group_by(
            (attempt for attempt in self.attempts if "write_id" in attempt), "write_id")
        self.observations = list(self.find_observations())
        self.writes = list(self.find_applied_writes())
        self.edit_counts = Counter()

    def find_plan_steps(self):
        """Yields each command that changes the plan, with its first epoch."""
        plan = None
        for previous, command in itertools.pairwise([None, *self.commands]):
            if command["name"] in ("start", "amend", "discard"):
                epoch = previous["epoch"] + 1 if command["name"] == "discard" else command["epoch"]
                raises_floor = bool(plan) and get_shapes(plan) == get_shapes(command["plan"])
                yield {**command, "epoch": epoch, "raises_floor": raises_floor}
                plan = command["plan"]

    def get_shapes(self, epoch):
        return get_shapes(next((step["plan"] for step in reversed(self.plan_steps)
                                if step["epoch"] <= epoch), None))

    def find_answers(self, statuses):
        """Yields each write's first answer with such a status, starting at its first attempt."""
        for attempts in self.attempts_by_write.values():
            answer = next((attempt for attempt in attempts if attempt["status"] in statuses), None)
            if answer:
                yield {**answer, "start": attempts[0]["start"], "answer_start": answer["start"]}

    def find_observations(self):
        yield from self.find_answers((404, 412))
        for attempt in self.attempts:
            if attempt["method"] == "GET" and attempt["status"] in (200, 404):
                reply = dict(attempt["reply"])
                for row in reply.pop("rows", [{"key": attempt["key"]}]):
                    yield {**attempt, "key": row["key"], "reply": {**reply, **row}}
        written_keys = {attempts[0]["key"] for attempts in self.attempts_by_write.values()}
        for scan in self.scans:  # A row that a scan omits must be absent at some time during it.
            for key in written_keys - set(scan["keys"]):
                yield {"type": "scan", "start": scan["start"], "end": scan["end"], "key": key,
                       "reply": {}, "etag": None}

    def find_applied_writes(self):
        yield from self.find_answers((200,))
        first_reads = {}
        for reply in sorted((read["reply"] for read in self.observations if "row" in read["reply"]),
                            key=lambda reply: reply["version"]):
            first_reads.setdefault(reply["row"].get("notes"), reply)
        for write_id, (first, *retries) in self.attempts_by_write.items():
            if not retries and first["status"] in UNKNOWN_STATUSES and write_id in first_reads:
                read = first_reads[write_id]
                # Once the floor has risen, the write's own version is below the one that is read.
                is_raised = any(first["epoch"] < step["epoch"] <= read["epoch"]
                                for step in self.floor_steps)
                version = read["version"] - 0.5 if is_raised else read["version"]
                reply = {"version": version, "epoch": first["epoch"]}
                yield {**first, "end": math.inf, "reply": reply}

    def check_rows(self):
        writes, observations = group_by(self.writes, "key"), group_by(self.observations, "key")
        for key in {*writes, *observations}:
            if not key.startswith(EDITED_KEY_PREFIX):
                yield from check_row(writes[key], observations[key], self.floor_steps)

    def check_edited_rows(self):
        requests = [*(write for write in self.find_answers((*FINAL_STATUSES, 400))
                      if write["status"] != 400 or not self.has_unwritable_attempt(write)),
                    *(read for read in self.attempts
                      if read["method"] == "GET" and read["key"] and read["status"] in (200, 404))]
        requests.sort(key=lambda request: request["start"])
        for key, row_requests in group_by(requests, "key").items():
            if key.startswith(EDITED_KEY_PREFIX):
                yield from check_edited_row(row_requests, self.plan_steps, self.edit_counts)

    def check_version_values(self):
        """Needs no model, and distinguishes null from absent."""
        first_reads = {}
        for read in self.observations:
            if "row" in (reply := read["reply"]):
                first = first_reads.setdefault((read["key"], reply["version"], reply["shape"]), read)
                if first["reply"]["row"] != reply["row"]:
                    yield "changed_value", {"first": first, "second": read}

    def check_outcomes(self):
        for incident in self.incidents:
            yield from check_incident(incident)
        for calls in group_by(self.java_calls, "row").values():
            yield from check_java_calls(calls)

    def check_retries(self):
        for answer in self.find_answers(FINAL_STATUSES):
            for retry in self.attempts_by_write[answer["write_id"]]:
                if (retry["start"] > answer["end"] and retry["status"] not in RETRYABLE_STATUSES
                        and (retry["status"], retry["etag"]) != (answer["status"], answer["etag"])):
                    yield "changed_answer", {"first": answer, "retry": retry}

    def check_epochs(self):
        first_acknowledgment = defaultdict(lambda: math.inf)
        last_attempt = {}
        for write in self.writes:
            number = write["reply"]["epoch"]
            attempt = next((attempt for attempt in self.attempts_by_write[write["write_id"]]
                            if attempt["epoch"] == number), None)
            if not attempt or self.epochs[number]["sealed"]:
                yield "stale_epoch_applied", write
                continue
            first_acknowledgment[number] = min(first_acknowledgment[number], write["end"])
            if attempt["start"] >= last_attempt.get(number, attempt)["start"]:
                last_attempt[number] = attempt
        for number, attempt in last_attempt.items():
            if any(command["epoch"] > number and command["end"] < attempt["start"]
                   for command in self.commands):
                yield "stale_epoch_applied", attempt
            site = self.epochs[number]["primary_site"]
            if any(other > number and end < attempt["start"]
                   and self.epochs[other]["primary_site"] != site
                   for other, end in first_acknowledgment.items()):
                yield "two_writable_sites", attempt

    def is_writable(self, shape, epoch):
        old, new = self.get_shapes(epoch)
        shapes_by_phase = {"baseline": [old], "expand": [old], "contract": [new]}
        return shape in shapes_by_phase.get(self.epochs[epoch]["phase"], [old, new])

    def has_unwritable_attempt(self, refusal):
        """A refusal names the current epoch, but may repeat an earlier attempt's answer."""
        start = refusal.get("answer_start", refusal["start"])
        return any(not self.is_writable(refusal["shape"], earlier["epoch"])
                   for earlier in self.attempts_by_write[refusal["write_id"]]
                   if earlier["start"] <= start and earlier["status"] != 409)

    def is_status_allowed(self, attempt):
        status, shape, reply = attempt["status"], attempt["shape"], attempt["reply"]
        if status in RETRYABLE_STATUSES:
            return True
        if reply.get("epoch") not in self.epochs:
            return False
        phase = self.epochs[reply["epoch"]]["phase"]
        if "write_id" in attempt:
            if status == 409:
                return attempt["epoch"] < reply["epoch"]
            if status == 400 and attempt["key"].startswith(EDITED_KEY_PREFIX):
                return True  # check_edited_rows and check_retries decide.
            if status in (400, 410):
                return self.has_unwritable_attempt(attempt)
            return self.is_writable(shape, reply["epoch"]) if status == 200 else status in (404, 412)
        shape = attempt.get("cursor_shape", shape)
        old_shape, new_shape = self.get_shapes(reply["epoch"])
        if shape == "default":
            default_shape = "v2" if phase in V2_DEFAULT_PHASES else "v1"
            return status == 404 or (status == 200 and reply["shape"] == default_shape)
        if (phase, shape) == ("contract", old_shape):
            return status == 410
        if (phase, shape) == ("baseline", new_shape):
            # The shape is readable only in the baseline epoch that a rollback created.
            if self.epochs.get(reply["epoch"] - 1, {}).get("phase") != "expand":
                return status in (400, 410)
        return status == 404 or (status == 200 and reply["shape"] == shape)

    def check_statuses(self):
        for attempt in self.attempts:
            if not self.is_status_allowed(attempt):
                yield "wrong_status", attempt

    def find_violations(self):
        return [violation for name in dir(self) if name.startswith("check_")
                for violation in getattr(self, name)()]

    def summarize_coverage(self):
        return {
            "incidents": Counter(incident["name"] for incident in self.incidents),
            "Java calls": Counter(f"{call['method']}: {call['outcome']}" for call in self.java_calls),
            "requests by status": Counter(attempt["status"] for attempt in self.attempts),
            "applied writes by phase": Counter(
                self.epochs[write["reply"]["epoch"]]["phase"] for write in self.writes),
            "row observations": len(self.observations),
            "complete scans": len(self.scans),
            "writes sent more than once": sum(
                len(attempts) > 1 for attempts in self.attempts_by_write.values()),
            "faults": Counter(fault["name"] for fault in self.faults),
            "edits": self.edit_counts}


class MigrationChecker(Checker):
    """Adds the checks that need a complete history of run.py."""

    def __init__(self, records):
        super().__init__(records)
        by_type = group_by(records, "type")
        self.file_searches, self.memory_samples = by_type["v1_files"], by_type["memory"]
        self.final_status = by_type["row_count"][0]
        self.copy = by_type["copy"][0]
        interval_ms = by_type["settings"][0]["switch_interval_ms"]
        self.switch_interval_ms = DEFAULT_SWITCH_INTERVAL_MS if interval_ms is None else interval_ms
        self.seals = sorted(number for number, epoch in self.epochs.items() if epoch["sealed"])
        self.switch_write_seconds = []
        self.unbounded_write_seconds = []

    def check_pauses(self):
        """Skips writes during cuts between nodes, and those sent to a node that had a fault.

        Below the default switch_interval_ms, a write that overlaps several switches has no bound.
        """
        faults = [fault for fault in self.faults if fault["name"] != "cut_clients"]
        switches = [command for command in self.commands if command["is_switch"]]
        for write in self.find_answers(FINAL_STATUSES):
            switch_count = sum(is_overlapping(write, switch) for switch in switches)
            if not switch_count:
                continue
            node_ids = [attempt["node_id"] for attempt in self.attempts_by_write[write["write_id"]]
                        if attempt["end"] <= write["end"]]
            if any(is_overlapping(write, fault) and fault.get("node_id") in (None, *node_ids)
                   for fault in faults):
                continue
            seconds = write["end"] - write["start"]
            if switch_count > 1 and self.switch_interval_ms < DEFAULT_SWITCH_INTERVAL_MS:
                self.unbounded_write_seconds.append(seconds)
            else:
                self.switch_write_seconds.append(seconds)
                if seconds > PAUSE_SECONDS_MAX:
                    yield "long_pause", write

    def check_switch_intervals(self):
        for previous, seal in itertools.pairwise(self.seals):
            interval_ms = self.epochs[seal]["time_millis"] - self.epochs[previous + 1]["time_millis"]
            if interval_ms < self.switch_interval_ms:
                yield "short_switch_interval", {**self.epochs[seal], "interval_ms": interval_ms}

    def check_copy(self):
        if not self.copy["resumed_count"]:
            yield "unresumed_copy", self.copy

    def check_scans(self):
        for scan in self.scans:
            if repeated_keys := [key for key, count in Counter(scan["keys"]).items() if count > 1]:
                yield "repeated_key", {**scan, "keys": repeated_keys}

    def check_purge(self):
        """The search before contract must find files, or the one after it proves nothing."""
        before, after = self.file_searches
        if not any("/rows/" in path for path in before["paths"]):
            yield "wrong_v1_files", before
        if after["paths"]:
            yield "wrong_v1_files", after

    def check_row_count(self):
        expected = len(self.scans[-1]["keys"])
        if self.final_status["row_count"] != expected:
            yield "wrong_row_count", {**self.final_status, "expected": expected}

    def check_memory(self):
        for samples in group_by(self.memory_samples, "node_id").values():
            largest = max(samples, key=lambda sample: sample["peak_mib"])
            if largest["peak_mib"] > MEMORY_MIB:
                yield "memory_exceeded", largest

    def summarize_coverage(self):
        return {
            **super().summarize_coverage(),
            "transfers of the first site copy": {
                name: self.copy[name] for name in ("started_count", "resumed_count")},
            "unpurged stores at each kill during the purge": [
                fault["unpurged_store_count"] for fault in self.faults
                if fault["name"] == "kill_during_purge"],
            "files with a v1 address before and after the purge": [
                len(search["paths"]) for search in self.file_searches],
            "peak memory of a node, MiB": max(sample["peak_mib"] for sample in self.memory_samples),
            "most row files mapped by a node": max(
                sample["mapped_file_count"] for sample in self.memory_samples),
            "switches": Counter("aborted" if self.epochs[number - 1]["primary_site"]
                                == self.epochs[number + 1]["primary_site"] else "completed"
                                for number in self.seals),
            "writes checked for the pause": len(self.switch_write_seconds),
            "slowest of those, seconds": round(max(self.switch_write_seconds), 3),
            "writes without a bound, in several switches": len(self.unbounded_write_seconds),
            "slowest without a bound, seconds": round(max(self.unbounded_write_seconds, default=0), 3)}


class PromotionChecker(Checker):
    """Checks what remains of a history of promotions.py without the declared losses."""

    def __init__(self, records):
        by_type = group_by(records, "type")
        # A promotion can lose the history's last entries, or all of them.
        epochs = [epoch for record in by_type["epochs"] for epoch in record["epochs"]]
        super().__init__([{"type": "epochs", "epochs": epochs}, *records])
        self.lost_epochs = {attempt["reply"].get("epoch") for attempt in self.attempts} - {None, *self.epochs}
        self.epochs.update({number: {"phase": "read-flip", "sealed": False, "primary_site": None}
                            for number in self.lost_epochs})
        self.promotions = [Promotion(record, self.attempts_by_write) for record in by_type["promotion"]]
        self.exports = {record["promotion_id"]: record["rows"] for record in by_type["export"]}
        for promotion in self.promotions:
            self.writes = [write for write in self.writes
                           if not promotion.is_lost(write["key"], write["reply"]["version"])]
            self.observations = [observation for observation in self.observations
                                 if not promotion.is_of_lost_history(observation)]

    def check_promotions(self):
        for promotion in self.promotions:
            yield from promotion.check_preview()
            yield from promotion.check_fence(self.attempts)
            if promotion.id in self.exports:
                yield from promotion.check_export(self.exports[promotion.id])

    def summarize_coverage(self):
        return {**super().summarize_coverage(),
                "epochs that no history has": sorted(self.lost_epochs),
                "lost writes by promotion": [len(promotion.lost_writes) for promotion in self.promotions],
                "exported rows by promotion": list(map(len, self.exports.values()))}


def create_checker(records):
    types = {record["type"] for record in records}
    if "promotion_audit" in types:
        return PromotionChecker(records)
    return (MigrationChecker if "row_count" in types else Checker)(records)


def read_history(path):
    gc.disable()  # The records have no cycles, and each collection would traverse all of them.
    with path.open() as file:
        return [json.loads(line) for line in file]


def report_history(path):
    checker = create_checker(read_history(path))
    counts = Counter()
    for name, evidence in checker.find_violations():
        counts[name] += 1
        if counts[name] <= 3:
            print(f"VIOLATION {name}: {json.dumps(evidence)}")
    for name, value in {**checker.summarize_coverage(), "violations": counts}.items():
        print(f"{name}: {json.dumps(value)}")
    return 1 if counts else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    sys.exit(report_history(parser.parse_args().history))
