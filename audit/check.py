#!/usr/bin/env python3
"""Checks a history recorded by run.py. The exit status is 1 if it has a violation."""

import argparse
import itertools
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from cluster import MEMORY_MIB, NO_REPLY
from rows import check_row

PAUSE_SECONDS_MAX = 2
DEFAULT_SWITCH_INTERVAL_MS = 2000
UNKNOWN_STATUSES = (NO_REPLY, 504)
RETRYABLE_STATUSES = (*UNKNOWN_STATUSES, 503)
FINAL_STATUSES = (200, 404, 412)
WRITABLE_SHAPES = {"baseline": ["v1"], "expand": ["v1"], "contract": ["v2"]}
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
        self.file_searches, self.memory_samples = by_type["v1_files"], by_type["memory"]
        self.final_status = by_type["row_count"][0]
        self.copy = by_type["copy"][0]
        interval_ms = by_type["settings"][0]["switch_interval_ms"]
        self.switch_interval_ms = DEFAULT_SWITCH_INTERVAL_MS if interval_ms is None else interval_ms
        # An epoch can have several entries, and the first has the time of its creation.
        self.epochs = {epoch["number"]: epoch for epoch in reversed(by_type["epochs"][0]["epochs"])}
        self.seals = sorted(number for number, epoch in self.epochs.items() if epoch["sealed"])
        self.floor_steps = [
            {**command, "epoch": previous["epoch"] + 1}
            for previous, command in zip(self.commands, self.commands[1:])
            if previous["name"] == "rollback" and command["name"] in ("discard", "start")]
        self.attempts_by_write = group_by(
            (attempt for attempt in self.attempts if "write_id" in attempt), "write_id")
        self.observations = list(self.find_observations())
        self.writes = list(self.find_applied_writes())
        self.switch_write_seconds = []
        self.unbounded_write_seconds = []

    def find_answers(self, statuses):
        """Yields each write's first answer with such a status, starting at its first attempt."""
        for attempts in self.attempts_by_write.values():
            answer = next((attempt for attempt in attempts if attempt["status"] in statuses), None)
            if answer:
                yield {**answer, "start": attempts[0]["start"]}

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
            yield from check_row(writes[key], observations[key], self.floor_steps)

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
        return shape in WRITABLE_SHAPES.get(self.epochs[epoch]["phase"], ["v1", "v2"])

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
            if status in (400, 410):
                # A refusal names the current epoch, but may repeat an earlier attempt's answer.
                return any(not self.is_writable(shape, earlier["epoch"])
                           for earlier in self.attempts_by_write[attempt["write_id"]]
                           if earlier["start"] <= attempt["start"] and earlier["status"] != 409)
            return self.is_writable(shape, reply["epoch"]) if status == 200 else status in (404, 412)
        if shape == "default":
            default_shape = "v2" if phase in V2_DEFAULT_PHASES else "v1"
            return status == 404 or (status == 200 and reply["shape"] == default_shape)
        if (phase, shape) == ("contract", "v1"):
            return status == 410
        if (phase, shape) == ("baseline", "v2"):
            # The shape is readable only in the baseline epoch that a rollback created.
            if self.epochs.get(reply["epoch"] - 1, {}).get("phase") != "expand":
                return status in (400, 410)
        return status in (200, 404)

    def check_statuses(self):
        for attempt in self.attempts:
            if not self.is_status_allowed(attempt):
                yield "wrong_status", attempt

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

    def find_violations(self):
        return [*self.check_rows(), *self.check_retries(), *self.check_epochs(),
                *self.check_statuses(), *self.check_pauses(), *self.check_scans(),
                *self.check_purge(), *self.check_row_count(), *self.check_memory(),
                *self.check_switch_intervals(), *self.check_copy()]

    def summarize_coverage(self):
        return {
            "requests by status": Counter(attempt["status"] for attempt in self.attempts),
            "applied writes by phase": Counter(
                self.epochs[write["reply"]["epoch"]]["phase"] for write in self.writes),
            "row observations": len(self.observations),
            "complete scans": len(self.scans),
            "writes sent more than once": sum(
                len(attempts) > 1 for attempts in self.attempts_by_write.values()),
            "faults": Counter(fault["name"] for fault in self.faults),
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


def read_history(path):
    with path.open() as file:
        return [json.loads(line) for line in file]


def report_history(path):
    checker = Checker(read_history(path))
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
