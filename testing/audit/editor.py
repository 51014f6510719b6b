"""An HTTP client that reads, edits and saves rows as applications do. It evaluates nothing."""

import random
import re
import threading
import time

from edits import EDITED_KEY_PREFIX, list_address_columns
from workload import Client, generate_address, generate_street

KEY_COUNT = 60


class Editor(Client):
    """The only writer of its keys, so the model knows the row that each request meets."""

    def __init__(self, name, cluster, recorder, has_stage=False):
        super().__init__(name, cluster, recorder)
        self.keys = [f"{EDITED_KEY_PREFIX}{name}-{index}" for index in range(KEY_COUNT)]
        self.has_stage = has_stage
        self.shapes = ["v1", "v2"]
        self.lock = threading.Lock()

    def generate_row(self, shape):
        unparsed = f"{generate_street()}, rear dock, Salem, OR 97301"
        status = {"status": f"status-{random.randrange(100)}"}
        if shape == "v1":
            return {**random.choice([generate_address("v1"), {"address": unparsed}]), **status}
        # The translator would not split the text that these fields join into.
        fields = {"street": generate_street(), "unit": "rear dock", "city": "Salem", "region": "OR",
                  **({"postal_code": "97301", "country": random.choice([None, "US"])}
                     if shape == "v2" else {"zip5": "97301", "zip4": "1234"})}
        if self.has_stage:
            status = {"stage": f"custom-{random.randrange(100)}",
                      **random.choice([{}, {"priority": None}, {"priority": 100}])}
        return {**random.choice([fields, fields, {"address_unparsed": unparsed}]), **status}

    def edit_random_row(self):
        """The last keys are rare, so they stay unchanged across several steps of the migration."""
        time.sleep(0.02)
        with self.lock:
            self.edit_row(self.keys[int(KEY_COUNT * random.random() ** 5)], random.choice(self.shapes))

    def edit_row(self, key, shape):
        read = self.read_row(key, shape)
        if read["status"] != 200:
            self.write_row("PUT", key, shape, self.generate_row(shape))
            return
        row, condition = read["reply"]["row"], {"If-Match": read["etag"]}
        null_address = dict.fromkeys(list_address_columns(shape))
        weights = {"replace": 6, "save": 3, "omit_nulls": 4, "add_nulls": 2, "edit_digit": 6,
                   "patch_street": 1, "clear": 1, "put_nulls": 1, "remove_column": 2,
                   "large_integer": 2, "delete": 0.5, "replay": 2}
        match random.choices(list(weights), weights.values())[0]:
            case "replace":
                self.write_row("PUT", key, shape, self.generate_row(shape))
            case "save":
                self.write_row("PUT", key, shape, row, condition)
            case "omit_nulls":
                columns = {name: value for name, value in row.items() if value is not None}
                self.write_row("PUT", key, shape, columns, condition)
            case "add_nulls":
                self.write_row("PUT", key, shape, {**null_address, **row}, condition)
            case "edit_digit" if row.get("address"):
                pattern = random.choice([r"^\d", r"(?<= \d{4})\d"])  # House number or ZIP code.
                address = re.sub(pattern, str(random.randint(1, 9)), row["address"])
                self.write_row("PUT", key, shape, {**row, "address": address}, condition)
            case "patch_street" if shape != "v1":
                self.write_row("PATCH", key, shape, {"street": generate_street()})
            case "clear":
                self.write_row("PATCH", key, shape, null_address)
            case "put_nulls":
                self.write_row("PUT", key, shape, {**row, **null_address}, condition)
            case "remove_column":
                removed_name = random.choice(["priority", "stage", "status", "address_unparsed"])
                columns = {name: value for name, value in row.items() if name != removed_name}
                self.write_row("PUT", key, shape, columns, condition)
            case "large_integer":
                value = random.choice([2**53 - 1, 2**53, 2**53 + 1, 2**63 - 1,
                                       random.getrandbits(63)]) * random.choice([1, -1])
                self.write_row("PATCH", key, shape,
                               {"weight_grams": random.choice([int, str])(value)})
            case "replay" if self.answered_writes:
                self.send_attempt(random.choice(self.answered_writes[-2000:]), self.epoch)
        for shape in self.shapes:
            self.read_row(key, shape)

    def read_rows(self):
        with self.lock:
            for key in self.keys:
                for shape in self.shapes:
                    self.read_row(key, shape)
