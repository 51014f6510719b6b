"""Checks what commands and the Java client reported against what happened afterwards."""

import re


def check_incident(incident):
    """Yields (check name, evidence). Each phase was read some seconds after the command's end."""
    match incident:
        case {"name": "concurrent_rollbacks", "phase": phase} if phase != "backfill":
            yield "repeated_step", incident
        case {"name": "disturbed_cutover", "phase": phase, "exit_status": exit_status}:
            if phase != ("read-flip" if exit_status else "site-cutover"):
                yield "wrong_report", incident
        case {"name": "partial_verification", "node_id": node_id, "output": output}:
            if not re.search(rf"(?i)nodes? (\d+(,| and) )*{node_id}\b", output):
                yield "wrong_report", incident
        case {"name": "paused_cutover", "phase": phase} if phase != "read-flip":
            yield "unattended_step", incident
        case {"name": "killed_contract", "phase": phase, "closed_gates": closed_gates}:
            if phase != "site-cutover" or closed_gates:  # Behind a closed gate, it proves nothing.
                yield "unattended_step", incident
        case {"name": "staging_copy", "phase": phase}:
            if phase != "read-flip" or incident["exited_node_ids"] or not incident["deleted_row_count"]:
                yield "wrong_staging_copy", incident


def check_java_calls(calls):
    """Yields (check name, evidence) for one thread, which writes increasing values to one row."""
    newest_value, possible_values, versions = 0, {0}, {}
    for call in calls:
        if call["outcome"] in ("applied", "OutcomeUnknownException"):
            possible_values.add(call["value"])
    for call in calls:
        if call["method"] == "resume" and call["outcome"] == "OutcomeUnknownException":
            yield "wrong_resume", call
        if call["outcome"] not in ("applied", "read"):
            continue
        if call["value"] not in possible_values:
            yield "cancelled_write_applied", call
        if call["value"] < newest_value:
            yield "overwritten_by_earlier_write", call
        if versions.setdefault(call["value"], call["version"]) != call["version"]:
            yield "wrong_resume", call
        newest_value = max(newest_value, call["value"])
