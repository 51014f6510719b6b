"""Checks one row's history against a sequential model that has its own address translation."""

import itertools
import math
import re

ADDRESS = re.compile(r"(?P<street>\d+ \w+ st)(?:,? (?P<unit>apt \d+))?,? (?P<city>\w+),? "
                     r"(?P<region>\w\w) (?P<postal_code>\d{5})", re.IGNORECASE)
V2_COLUMNS = (*ADDRESS.groupindex, "country", "address_unparsed")
HIDDEN_COLUMNS = {"v1": V2_COLUMNS, "v2": ("address",)}


def project_row(row, shape):
    return {name: value for name, value in row.items() if name not in HIDDEN_COLUMNS[shape]}


def derive_v2(row):
    return {**row, **dict.fromkeys(V2_COLUMNS), **ADDRESS.fullmatch(row["address"]).groupdict()}


def derive_v1(row):
    parts = [row["street"], row.get("unit"), row["city"], f"{row['region']} {row['postal_code']}"]
    return {**row, "address": ", ".join(filter(None, parts))}


def apply_write(row, write):
    """Returns the columns of both shapes after the write. None is an absent row."""
    if write["method"] == "DELETE":
        return None
    if write["method"] == "DERIVE":  # Each attempt has the same plan, so it changes no value.
        return derive_v2(row) if row and write["name"] == "discard" else row
    row, shape = row or {}, write["shape"]
    kept = {name: value for name, value in row.items()
            if write["method"] == "PATCH" or name in HIDDEN_COLUMNS[shape]}
    result = {**kept, **write["columns"]}
    if all(row.get(name) == result.get(name) for name in ("address", *V2_COLUMNS)):
        return result
    return derive_v2(result) if shape == "v1" else derive_v1(result)


def get_expected_status(write, version):
    """Returns the status of the write on a row with that version; 0 is an absent row."""
    headers = write["headers"]
    if headers.get("If-Match", f'"{version}"') != f'"{version}"':
        return 412
    if "If-None-Match" in headers and version:
        return 412
    return 200 if version or write["method"] == "PUT" else 404


def get_observed_version(observation):
    return observation["reply"].get("version") or int((observation["etag"] or "0").strip('"'))


def list_version_rises(writes, observations, floor_steps):
    """Yields each step that raises the version floor as a write with the method DERIVE."""
    written = {write["reply"]["version"] for write in writes}
    seen = {(get_observed_version(observation), observation["reply"].get("epoch", 0))
            for observation in observations}
    seen |= {(int(write["headers"].get("If-Match", "0").strip('"')), write["reply"]["epoch"])
             for write in writes}
    end_epochs = [*(step["epoch"] for step in floor_steps[1:]), math.inf]
    previous = 0
    for step, end_epoch in zip(floor_steps, end_epochs):
        previous = max([previous, *(write["reply"]["version"] for write in writes
                                    if write["reply"]["epoch"] < step["epoch"])])
        following = min((version for version in written if version > previous), default=math.inf)
        # A fractional version stands for one that no client saw.
        previous = min((version for version, epoch in seen
                        if previous < version < following and step["epoch"] <= epoch < end_epoch),
                       default=previous + 0.125)
        yield {**step, "method": "DERIVE", "reply": {"version": previous, "epoch": step["epoch"]}}


def check_row(writes, observations, floor_steps):
    """Yields (check name, evidence). Observations are reads and failed conditional writes.

    Versions fix the order of writes, so no search is needed: state i follows write i, and each
    write needs a time between its lower and upper bound.
    """
    writes = sorted([*writes, *list_version_rises(writes, observations, floor_steps)],
                    key=lambda write: write["reply"]["version"])
    states, index_by_version, version = [None], {}, 0
    for index, write in enumerate(writes, 1):
        if write["reply"]["version"] in index_by_version:
            yield "repeated_version", write
        if write["method"] != "DERIVE" and get_expected_status(write, version) != 200:
            yield "wrong_condition", write
            return
        states.append(apply_write(states[-1], write))
        index_by_version[write["reply"]["version"]] = index
        version = write["reply"]["version"] if states[-1] else 0
    for previous, write in itertools.pairwise(writes):
        if write["reply"]["epoch"] < previous["reply"]["epoch"]:
            yield "stale_epoch_applied", write

    lower = [-math.inf, *(write["start"] for write in writes), math.inf]
    upper = [-math.inf, *(write["end"] for write in writes), math.inf]
    absences = []
    for observation in observations:
        reply = observation["reply"]
        version = reply.get("version") or int((observation["etag"] or "0").strip('"'))
        if ("write_id" in observation
                and get_expected_status(observation, version) != observation["status"]):
            yield "wrong_condition", observation
        if not version:
            absences.append(observation)
        elif not states[index := index_by_version.get(version, 0)]:
            yield "unacknowledged_version", observation
        else:
            upper[index] = min(upper[index], observation["end"])
            lower[index + 1] = max(lower[index + 1], observation["start"])
            if "row" in reply:
                expected = project_row(states[index], reply["shape"])
                if reply["row"] != expected:
                    yield "wrong_value", {**observation, "expected": expected}

    lower = list(itertools.accumulate(lower, max))
    for index, write in enumerate(writes, 1):
        if lower[index] > upper[index]:
            yield "real_time_order", write
    upper = list(itertools.accumulate(reversed(upper), min))[::-1]
    intervals = [(lower[index], upper[index + 1]) for index, row in enumerate(states) if not row]
    for absence in absences:
        if not any(start <= absence["end"] and absence["start"] <= end for start, end in intervals):
            yield "missing_row", absence
