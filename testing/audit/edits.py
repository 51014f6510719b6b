"""Checks a row with one client against the translation rules of docs/reference/plans.md, request by request."""

from os.path import commonprefix

from plans import SPLIT_ADDRESS, get_shapes, join_address, list_operations
from rows import V2_COLUMNS, get_expected_status, get_observed_version

EDITED_KEY_PREFIX = "edited-"
EXACT_INTEGER_MAX = 2**53 - 1


def list_address_columns(shape):
    if shape == "v3":
        return ("street", "unit", "city", "region", "zip5", "zip4", "address_unparsed")
    return V2_COLUMNS if shape == "v2" else ("address",)


def get_values(row, columns):
    return tuple(row.get(name) for name in columns)


def omit_nulls(row):
    return {name: value for name, value in row.items() if value is not None}


def encode_integers(columns):
    """Returns the columns as a reply must give them."""
    if columns.get("weight_grams") is None:
        return columns
    value = int(columns["weight_grams"])
    return {**columns, "weight_grams": str(value) if abs(value) > EXACT_INTEGER_MAX else value}


def translate_columns(row, function, inputs, outputs):
    values = get_values(row, inputs)
    is_null = inputs and all(value is None for value in values)
    row.update(dict.fromkeys(outputs) if is_null else zip(outputs, function(*values)))


def find_field_edit(row, text):
    """Rule 6: returns the one column and value with which the row's fields join into text."""
    if not text or not row.get("address") or row.get("address_unparsed"):
        return None
    kept_length = sum(len(commonprefix([row["address"][::step], text[::step]])) for step in (1, -1))
    edits = []
    for name in filter(row.get, V2_COLUMNS):
        prefix, suffix = join_address(*get_values({**row, name: "\0"}, V2_COLUMNS))[0].split("\0")
        value = text[len(prefix):len(text) - len(suffix)]
        if text == prefix + value + suffix and value and "," not in value:
            edits.append({name: value})
    return edits[0] if len(edits) == 1 and 2 * kept_length >= len(text) else None


class RowModel:
    def __init__(self, coverage):
        self.coverage = coverage
        self.row = None  # The columns of both shapes.
        self.plan = None
        self.version = 0
        self.is_version_outdated = False
        # The new_columns of each operation that a client last changed in the new shape.
        self.changed_columns = set()
        self.last_put = None

    def derive_columns(self, row, operation, changed_columns):
        if operation.new_columns in changed_columns:
            translate_columns(row, operation.down, operation.new_columns, operation.old_columns)
        else:
            translate_columns(row, operation.up, operation.old_columns, operation.new_columns)

    def project_row(self, shape):
        is_old = shape == get_shapes(self.plan)[0]
        hidden = [name for operation in list_operations(self.plan)
                  for name in (operation.new_columns if is_old else operation.old_columns)]
        return {name: value for name, value in (self.row or {}).items() if name not in hidden}

    def change_plan(self, step):
        """A discard and a second migration delete a shape. A new attempt keeps clients' changes."""
        shapes = get_shapes(step["plan"])
        if self.row and (not step["plan"] or shapes != get_shapes(self.plan)):
            self.row, self.changed_columns = self.project_row(shapes[0]), set()
        self.plan = step["plan"]
        if self.row:
            for operation in list_operations(self.plan):
                self.derive_columns(self.row, operation, self.changed_columns)
            if step["raises_floor"]:
                self.is_version_outdated, self.last_put = True, None
                self.coverage[f"rows at {step['name']}"] += 1

    def is_unparsed_rule_broken(self, row, write):
        """Rule 5."""
        columns = list_address_columns(write["shape"])
        if write["shape"] == "v1":
            return False
        if row.get("address_unparsed"):
            return any(get_values(row, V2_COLUMNS[:-1]))
        if not (self.row or {}).get("address_unparsed") or (row.get("street") and row.get("city")):
            return False
        is_clearing = (write["method"] == "PATCH"
                       and dict.fromkeys(columns).items() <= write["columns"].items())
        self.coverage["unparsed texts " + ("cleared" if is_clearing else "protected")] += 1
        return not is_clearing

    def apply_write(self, write):
        """Returns the expected status."""
        if write["method"] == "DELETE":
            self.row, self.changed_columns = None, set()
            return 200
        before, changed_columns = self.row or {}, set(self.changed_columns)
        replaced = self.project_row(write["shape"]) if write["method"] == "PUT" else {}
        row = {**before, **dict.fromkeys(replaced), **encode_integers(write["columns"])}
        is_old = write["shape"] == get_shapes(self.plan)[0]
        for operation in list_operations(self.plan):
            columns = operation.old_columns if is_old else operation.new_columns
            if before and get_values(before, columns) == get_values(row, columns):
                continue
            if not is_old:
                changed_columns.add(operation.new_columns)
            elif (operation is SPLIT_ADDRESS and V2_COLUMNS in changed_columns
                  and (edit := find_field_edit(before, row.get("address")))):
                row.update(edit)
                self.coverage["edits of one field"] += 1
            else:
                changed_columns.discard(operation.new_columns)
            self.derive_columns(row, operation, changed_columns)
        if write["shape"] == "v3" and row.get("address_unparsed"):
            row["country"] = None  # Rule 5 still applies in v2, and v3 cannot name this column.
        if self.is_unparsed_rule_broken(row, write):
            return 400
        self.row, self.changed_columns = row, changed_columns
        self.last_put = write if write["method"] == "PUT" else None
        return 200

    def observe_version(self, version):
        """Returns whether the row can have this version."""
        is_valid = version > self.version if self.is_version_outdated else version == self.version
        self.version, self.is_version_outdated = version, False
        return is_valid

    def check_read(self, read):
        if (read["status"] == 200) != bool(self.row):
            return "missing_row" if self.row else "unacknowledged_version"
        if not self.row:
            return None
        if not self.observe_version(read["reply"]["version"]):
            return "wrong_version"
        actual, put = read["reply"]["row"], self.last_put
        if put and put["shape"] == read["shape"] and actual != encode_integers(put["columns"]):
            return "wrong_edit"
        is_equal = omit_nulls(actual) == omit_nulls(self.project_row(read["shape"]))
        return None if is_equal else "wrong_edit"

    def check_write(self, write):
        if write["status"] == 412 and not self.observe_version(get_observed_version(write)):
            return "wrong_version"
        # No If-Match names -1, which stands for a version that no client has seen.
        version = 0 if not self.row else -1 if self.is_version_outdated else self.version
        status = get_expected_status(write, version)
        if write["status"] != (self.apply_write(write) if status == 200 else status):
            return "wrong_edit_status"
        if write["status"] == 200:
            self.is_version_outdated = True
            if not self.observe_version(write["reply"]["version"]):
                return "wrong_version"
        return None


def check_edited_row(requests, plan_steps, coverage):
    """Yields the row's first violation. The requests have final answers, and are in order."""
    model, steps = RowModel(coverage), list(plan_steps)
    for index, request in enumerate(requests):
        while steps and steps[0]["epoch"] <= request["reply"]["epoch"]:
            model.change_plan(steps.pop(0))
        row = model.row
        if name := (model.check_read if request["method"] == "GET" else model.check_write)(request):
            last_write = next((write for write in reversed(requests[:index])
                               if "write_id" in write and write["status"] == 200), None)
            yield name, {**request, "model_row": row, "last_write": last_write}
            return
