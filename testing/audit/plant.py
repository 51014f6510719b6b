#!/usr/bin/env python3
"""Plants violations in a recorded history, one at a time. Fails if the checker misses one."""

import argparse
import itertools
import multiprocessing
import sys
from collections import Counter
from pathlib import Path

from check import create_checker, read_history
from cluster import MEMORY_MIB
from rows import V2_COLUMNS

KEY, UNRETRIED_KEY = "hot-3", "unretried-0"
PROCESS_COUNT = 4
EDITED_KEYS = [f"edited-editor{index}-0" for index in range(2)]


class Planter:
    """Each plant_ method edits the records, and returns the check that must report the edit."""

    def __init__(self, records):
        self.records = records
        self.checker = create_checker(records)

    def find_edit(self, condition, status=200):
        """Returns the first (read, write, reads of both shapes) that satisfies condition(row, write)."""
        for key in EDITED_KEYS:
            attempts = [attempt for attempt in self.checker.attempts if attempt["key"] == key]
            for read, write, *reads in zip(*(attempts[index:] for index in range(4))):
                if (write.get("columns") and write["status"] == status
                        and self.checker.attempts_by_write[write["write_id"]][0] is write
                        and all("row" in attempt["reply"] for attempt in (read, *reads))
                        and [attempt["shape"] for attempt in reads] == ["v1", "v2"]
                        and condition(read["reply"]["row"], write)):
                    return read, write, reads
        raise LookupError(f"the history has no such edit of keys {EDITED_KEYS}")

    def plant_translation_after_omitted_nulls(self):
        *_, (read, _) = self.find_edit(lambda row, write: row.get("city", "") == "boston"
                                       == write["columns"].get("city")
                                       and "country" not in write["columns"])
        read["reply"]["row"]["address"] = read["reply"]["row"]["address"].replace(" ma", ", ma")
        return "wrong_edit"

    def plant_fields_erased_by_one_edit(self):
        _, write, (_, read) = self.find_edit(
            lambda row, write: (row.get("address") or "").endswith("US")
            and row["address"] != (write["columns"].get("address") or row["address"])
            and "If-Match" in write["headers"])
        read["reply"]["row"].update(dict.fromkeys(V2_COLUMNS),
                                    address_unparsed=write["columns"]["address"])
        return "wrong_edit"

    def plant_large_integer_as_number(self):
        *_, (read, _) = self.find_edit(
            lambda _, write: abs(int(write["columns"].get("weight_grams", 0))) >= 2**53)
        read["reply"]["row"]["weight_grams"] = int(read["reply"]["row"]["weight_grams"])
        return "wrong_edit"

    def plant_erased_unparsed_text(self):
        read, write, _ = self.find_edit(
            lambda row, write: row.get("address_unparsed") and write["method"] == "PUT", 400)
        write.update(status=200, reply={**write["reply"], "version": read["reply"]["version"] + 1})
        return "wrong_edit_status"

    def plant_refused_clearing(self):
        _, write, _ = self.find_edit(lambda row, write: row.get("address_unparsed")
                                     and write["method"] == "PATCH" and "city" in write["columns"])
        write["status"] = 400
        return "wrong_edit_status"

    def plant_amendment_without_new_version(self):
        """Adds an amendment between two reads that have one version."""
        epoch = next(second["reply"]["epoch"] for first, second in self.list_repeated_reads()
                     if self.checker.plan_steps[0]["epoch"] <= first["reply"]["epoch"]
                     < second["reply"]["epoch"])
        step = [step for step in self.checker.plan_steps if step["epoch"] < epoch][-1]
        index = next(index for index, record in enumerate(self.records)
                     if record["type"] == "command" and record["epoch"] >= epoch)
        self.records.insert(index, {**step, "name": "amend", "epoch": epoch})
        return "wrong_version"

    def plant_second_value_of_a_version(self):
        _, second = self.list_repeated_reads()[0]
        second["reply"]["row"]["recipient"] = None
        return "changed_value"

    def list_repeated_reads(self):
        reads = [attempt for key in EDITED_KEYS for attempt in self.checker.attempts
                 if (attempt["key"], attempt["shape"]) == (key, "v1") and "row" in attempt["reply"]]
        return [pair for pair in itertools.pairwise(reads) if pair[0]["etag"] == pair[1]["etag"]]


class IncidentPlanter(Planter):
    def find_incident(self, **fields):
        return next(incident for incident in self.checker.incidents if fields.items() <= incident.items())

    def find_java_call(self, method):
        """Returns the last applied call of method, and the read that followed it."""
        calls = sorted(self.checker.java_calls, key=lambda call: call["row"])
        return [pair for pair in itertools.pairwise(calls)
                if (pair[0]["method"], pair[0]["outcome"]) == (method, "applied")][-1]

    def plant_empty_database(self):
        self.find_edit(lambda *_: True)[0]["status"] = 404
        return "missing_row"

    def plant_two_rollbacks(self):
        self.find_incident(name="concurrent_rollbacks")["phase"] = "dual-shape"
        return "repeated_step"

    def plant_cutover_after_timeout(self):
        self.find_incident(disturbance="timeout")["phase"] = "site-cutover"
        return "wrong_report"

    def plant_unnamed_skipped_replica(self):
        self.find_incident(name="partial_verification")["output"] = "verification is clean"
        return "wrong_report"

    def plant_cutover_during_pause(self):
        self.find_incident(name="paused_cutover")["phase"] = "site-cutover"
        return "unattended_step"

    def plant_unattended_contract(self):
        self.find_incident(name="killed_contract")["phase"] = "contract"
        return "unattended_step"

    def plant_node_stopped_by_staging_copy(self):
        self.find_incident(name="staging_copy")["exited_node_ids"] = [4]
        return "wrong_staging_copy"

    def plant_applied_cancelled_write(self):
        self.find_java_call("cancel")[0]["outcome"] = "CancellationException"
        return "cancelled_write_applied"

    def plant_late_abandoned_write(self):
        self.find_java_call("wait")[1]["value"] -= 1
        return "overwritten_by_earlier_write"

    def plant_resume_applied_twice(self):
        self.find_java_call("resume")[1]["version"] += 1
        return "wrong_resume"


class MigrationPlanter(Planter):
    def __init__(self, records):
        super().__init__(records)
        self.reads = [attempt for attempt in self.checker.attempts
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
        self.find_attempt(key=KEY, method="GET", shape="v2", status=200)["reply"]["row"]["city"] = "Salem"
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

    def plant_cursor_with_another_shape(self):
        self.find_attempt(shape="default", cursor_shape="v1", status=200)["reply"]["shape"] = "v2"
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
    return Counter(name for name, _ in create_checker(records).find_violations())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    records = [record for record in read_history(parser.parse_args().history)
               if record.get("key", KEY) in (KEY, UNRETRIED_KEY, *EDITED_KEYS, None)]
    for record in records:  # Scan pages hold the rows of other keys.
        record.get("reply", {}).get("rows", []).clear()
    is_migration = any(record["type"] == "row_count" for record in records)
    planter_class = MigrationPlanter if is_migration else IncidentPlanter
    original_counts, planter = count_violations(records), planter_class(records)

    def run_plant(name):
        expected = getattr(planter, name)()
        is_detected = count_violations(records)[expected] > original_counts[expected]
        print(f"{name}: {'detected' if is_detected else 'MISSED'} ({expected})")
        sys.exit(not is_detected)

    # Each process edits its own copy of the records.
    processes = [multiprocessing.get_context("fork").Process(target=run_plant, args=[name])
                 for name in dir(planter_class) if name.startswith("plant_")]
    for index, process in enumerate(processes):
        if index >= PROCESS_COUNT:
            processes[index - PROCESS_COUNT].join()
        process.start()
    for process in processes:
        process.join()
    return 1 if any(process.exitcode for process in processes) else 0


if __name__ == "__main__":
    sys.exit(main())
