#!/usr/bin/env python3
"""Plants violations in a recorded history, one at a time. Fails if the checker misses one."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from check import Checker, read_history
from cluster import MEMORY_MIB

KEY, UNRETRIED_KEY = "hot-3", "unretried-0"


class Planter:
    """Each plant_ method edits the records, and returns the check that must report the edit."""

    def __init__(self, records):
        self.records = records
        self.checker = Checker(records)
        attempts = self.checker.attempts
        self.reads = [attempt for attempt in attempts
                      if attempt["key"] == KEY and "row" in attempt["reply"]]
        self.writes = [first for first, *retries in self.checker.attempts_by_write.values()
                       if not retries and first["key"] == KEY and first["status"] == 200]

    def find_attempt(self, **fields):
        return next(attempt for attempt in self.checker.attempts
                    if all(attempt.get(name) == value for name, value in fields.items()))

    def repeat_attempt(self, attempt, after, **fields):
        self.records.append({**attempt, "start": after + 1e-6, "end": after + 2e-6, **fields})

    def plant_lost_write(self):
        read = self.reads[0]
        self.repeat_attempt(read, next(write["end"] for write in self.writes
                                       if write["start"] > read["end"]))
        return "real_time_order"

    def plant_read_before_write(self):
        self.repeat_attempt(self.reads[-1], self.reads[0]["end"])
        return "real_time_order"

    def plant_restored_deleted_row(self):
        delete = [write for write in self.writes if write["method"] == "DELETE"][-1]
        read = [read for read in self.reads if read["end"] < delete["start"]][-1]
        self.repeat_attempt(read, delete["end"])
        return "real_time_order"

    def plant_row_lost_by_rollback(self):
        rollback = next(command for command in reversed(self.checker.commands)
                        if command["name"] == "rollback")
        read = self.find_attempt(key=UNRETRIED_KEY, method="GET", status=200)
        self.repeat_attempt(read, rollback["end"], status=404, etag=None,
                            reply={"epoch": rollback["epoch"]})
        return "missing_row"

    def plant_row_omitted_by_scan(self):
        self.checker.scans[-1]["keys"].remove(UNRETRIED_KEY)
        return "missing_row"

    def plant_row_scanned_twice(self):
        self.checker.scans[-1]["keys"].append(UNRETRIED_KEY)
        return "repeated_key"

    def plant_unpurged_file(self):
        before_purge, after_purge = self.checker.file_searches
        after_purge["paths"] = [path for path in before_purge["paths"] if "/rows/" in path][:1]
        return "wrong_v1_files"

    def plant_overcounted_row(self):
        self.checker.final_status["row_count"] += 1
        return "wrong_row_count"

    def plant_excess_memory(self):
        self.checker.memory_samples[0].update(node_id=0, peak_mib=MEMORY_MIB + 1)
        return "memory_exceeded"

    def plant_disagreeing_shapes(self):
        self.find_attempt(method="GET", shape="v2", status=200)["reply"]["row"]["city"] = "Salem"
        return "wrong_value"

    def plant_repeated_version(self):
        self.writes[1]["reply"]["version"] = self.writes[0]["reply"]["version"]
        return "repeated_version"

    def plant_ignored_condition(self):
        self.writes[-1]["headers"]["If-Match"] = self.writes[0]["etag"]
        return "wrong_condition"

    def plant_applied_refusal(self):
        read = self.find_attempt(key=UNRETRIED_KEY, method="GET", status=200)
        self.find_attempt(write_id=read["reply"]["row"]["notes"])["status"] = 503
        return "unacknowledged_version"

    def plant_retry_applied_twice(self):
        self.repeat_attempt(self.writes[0], self.writes[0]["end"], etag='"999999999"')
        return "changed_answer"

    def plant_stale_write(self):
        write = self.writes[0]
        command = next(command for command in self.checker.commands
                       if command["epoch"] > write["epoch"])
        write.update(start=command["end"] + 1e-6, end=command["end"] + 2e-6)
        return "stale_epoch_applied"

    def plant_write_at_old_site(self):
        end = next(write["end"] for write in self.writes
                   if self.checker.epochs[write["epoch"]]["primary_site"] == "b")
        self.writes[0].update(start=end + 1e-6, end=end + 2e-6)
        return "two_writable_sites"

    def plant_unreadable_shape(self):
        self.find_attempt(method="GET", shape="v2", status=200)["status"] = 410
        return "wrong_status"

    def plant_unwritable_shape(self):
        self.find_attempt(method="PUT", shape="v2", status=200)["status"] = 410
        return "wrong_status"

    def plant_old_shape_write_after_contract(self):
        self.writes[-1].update(shape="v1", method="DELETE")
        return "wrong_status"

    def plant_long_pause(self):
        """Adds a switch after the end of the history, so that the write overlaps nothing else."""
        start = max(record["end"] for record in self.records) + 1
        self.records.append({**self.checker.commands[-1], "start": start, "end": start + 1,
                             "is_switch": True})
        self.writes[-1].update(start=start, end=start + 2.1)
        return "long_pause"

    def plant_early_seal(self):
        previous, seal = self.checker.seals[-2:]
        self.checker.epochs[seal]["time_millis"] = (
            self.checker.epochs[previous + 1]["time_millis"] + self.checker.switch_interval_ms - 1)
        return "short_switch_interval"

    def plant_restarted_copy(self):
        self.checker.copy["resumed_count"] = 0
        return "unresumed_copy"


def count_violations(records):
    return Counter(name for name, _ in Checker(records).find_violations())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    records = [record for record in read_history(parser.parse_args().history)
               if record.get("key", KEY) in (KEY, UNRETRIED_KEY)]
    original_counts, encoded_records = count_violations(records), json.dumps(records)
    missed_count = 0
    for name in (name for name in vars(Planter) if name.startswith("plant_")):
        planter = Planter(json.loads(encoded_records))
        expected = getattr(planter, name)()
        is_detected = count_violations(planter.records)[expected] > original_counts[expected]
        missed_count += not is_detected
        print(f"{name}: {'detected' if is_detected else 'MISSED'} ({expected})")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
