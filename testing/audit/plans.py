"""The audit's plans: each operation's text for the cluster, and its own translation for the model.

A plan is identified by its parameters: {"to": shape}, and for the status operations "revision".
"""

from collections.abc import Callable
from typing import NamedTuple

from rows import ADDRESS, V2_COLUMNS


class Operation(NamedTuple):
    """The functions up and down map a tuple of values, not all null, to the other shape's."""
    text: str
    old_columns: tuple
    new_columns: tuple
    up: Callable
    down: Callable


def split_address(text):
    match = ADDRESS.fullmatch(text)
    return (*match.groups(), None, None) if match else (*[None] * 6, text)


def join_address(street, unit, city, region, postal_code, country, unparsed):
    parts = [street, unit, city, " ".join(filter(None, [region, postal_code])), country]
    return (unparsed or ", ".join(filter(None, parts)),)


SPLIT_ADDRESS = Operation(
    "split_column: {column: address, into: [street, unit, city, region, postal_code, country],"
    " unparsed: address_unparsed, translator: postal-address}",
    ("address",), V2_COLUMNS, split_address, join_address)
V3_OPERATIONS = [
    Operation("split_column: {column: postal_code, into: [zip5, zip4], separator: '-'}",
              ("postal_code",), ("zip5", "zip4"), lambda code: (*code.split("-", 1), None)[:2],
              lambda *parts: ("-".join(filter(None, parts)),)),
    Operation("drop_column: {column: country}", ("country",), (), lambda _: (), lambda: (None,))]


def list_operations(plan):
    if not plan:
        return []
    if plan["to"] == "v3":
        return V3_OPERATIONS
    if not (revision := plan.get("revision")):
        return [SPLIT_ADDRESS]
    prefix, fallback = f"r{revision}:", f"other-{revision}"
    return [
        SPLIT_ADDRESS,
        Operation("transform: {columns: [status], into: [{name: stage, type: text}],"
                  f" up: {{stage: \"'{prefix}' + status\"}}, down: {{status: \"stage.startsWith("
                  f"'{prefix}') ? stage.substring({len(prefix)}) : '{fallback}'\"}}}}",
                  ("status",), ("stage",), lambda status: (prefix + status,),
                  lambda stage: (stage[len(prefix):] if stage.startswith(prefix) else fallback,)),
        Operation(f"add_column: {{column: priority, type: integer, default: {revision}}}",
                  (), ("priority",), lambda: (revision,), lambda _: ())]


def get_shapes(plan):
    return ("v2", "v3") if plan and plan["to"] == "v3" else ("v1", "v2")


def format_plan(plan):
    old_shape, new_shape = get_shapes(plan)
    lines = ["name: audit", "table: shipments", f"from: {old_shape}", f"to: {new_shape}",
             *[f"target_site: {plan.get('target_site', 'b')}"] * (new_shape == "v2"), "operations:",
             *(f"  - {operation.text}" for operation in list_operations(plan))]
    return "\n".join(lines)
