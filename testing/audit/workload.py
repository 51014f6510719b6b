"""HTTP clients that record every request and reply. They evaluate nothing."""

import hashlib
import itertools
import json
import random
import re
import time
import uuid
from urllib.parse import urlencode

from cluster import NO_REPLY, send_request

HOT_KEYS = [f"hot-{index}" for index in range(12)]
COLD_KEYS = [f"cold-{index}" for index in range(1200)]
# These rows average 16 KB, so the storage engine flushes and compacts during the faults.
LARGE_KEYS = [f"large-{index}" for index in range(2400)]
# These rows of 60 KB do not change during the first site copy, so the stream cannot repair them.
STATIC_KEYS = [f"static-{index}" for index in range(2400)]
# These rows get only unconditional PUTs, so an unknown outcome affects no later write's result.
UNRETRIED_KEYS = [f"unretried-{index}" for index in range(4)]
CITIES = [("Portland", "OR", "97205"), ("Seattle", "WA", "98101"), ("Boston", "MA", "02108")]
# Only the v1 address has a space before the postal code.
V1_ADDRESS = re.compile(rb" (?i:or 97205|wa 98101|ma 02108)")
PADDING = re.compile(r'"[0-9a-f]{1000,}"')
REQUEST_TIMEOUT_SECONDS = 5
RETRY_TIMEOUT_SECONDS = 120


class Recorder:
    """Appends records to the history, with a digest in place of each large value.

    The file must be unbuffered and in append mode, because threads and processes share it.
    """

    def __init__(self, file):
        self.file = file

    def append_record(self, record_type, start, **fields):
        record = {"type": record_type, "start": start, "end": time.monotonic(), **fields}
        line = PADDING.sub(lambda match: f'"{hashlib.sha256(match[0].encode()).hexdigest()}"',
                           json.dumps(record))
        self.file.write(f"{line}\n".encode())
        return record


class Client:
    retried_statuses = (NO_REPLY, 503, 504)

    def __init__(self, name, cluster, recorder):
        self.cluster = cluster
        self.recorder = recorder
        self.write_ids = (f"{name}-{index}" for index in itertools.count())
        self.connections = {node_id: cluster.create_connection(node_id, REQUEST_TIMEOUT_SECONDS)
                            for node_id in cluster.find_node_ids("store")}
        self.epoch = 1
        self.scan_request = None
        self.answered_writes = []
        self.choose_node()

    def choose_node(self):
        self.node_id = random.choice(list(self.connections))

    def send_attempt(self, request, epoch=None, timeout_seconds=REQUEST_TIMEOUT_SECONDS):
        connection = self.connections[self.node_id]
        connection.timeout = timeout_seconds
        if connection.sock:
            connection.sock.settimeout(timeout_seconds)
        query = {"shape": request["shape"], "epoch": epoch, "cursor": request.get("cursor")}
        path = "/v1/tables/shipments/rows" + (f"/{request['key']}" if request["key"] else "")
        path += "?" + urlencode({name: value for name, value in query.items() if value})
        start = time.monotonic()
        status, reply, etag = send_request(connection, self.cluster.app_token, request["method"],
                                           path, request.get("columns"), request.get("headers"))
        attempt = self.recorder.append_record("attempt", start, **request, epoch=epoch,
                                              node_id=self.node_id, status=status, reply=reply,
                                              etag=etag)
        self.epoch = max(self.epoch, reply.get("epoch") or 0)
        # Changing nodes rarely keeps most clients running while one node is frozen.
        if status in (NO_REPLY, 503, 504) or random.random() < 0.005:
            self.choose_node()
        return attempt

    def send_until_answered(self, request, get_epoch=lambda: None, retry_stale_epoch=True):
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            attempt = self.send_attempt(request, get_epoch())
            if attempt["status"] in self.retried_statuses:
                time.sleep(0.05)
            elif attempt["status"] != 409 or not retry_stale_epoch:
                return attempt
        raise TimeoutError(f"no final answer in {RETRY_TIMEOUT_SECONDS} s: {attempt}")

    def read_row(self, key, shape):
        return self.send_until_answered({"method": "GET", "key": key, "shape": shape})

    def create_write(self, method, key, shape, columns=None, condition=None):
        """The notes column gets the write's id, so each row that is read names its last write."""
        write_id = next(self.write_ids)
        uuid_v7 = uuid.UUID(int=(time.time_ns() // 10**6) << 80 | 7 << 76 | 2 << 62
                            | random.getrandbits(62))
        return {"write_id": write_id, "method": method, "key": key, "shape": shape,
                "columns": None if method == "DELETE" else {**columns, "notes": write_id},
                "headers": {"Idempotency-Key": str(uuid_v7), **(condition or {})}}

    def write_row(self, *arguments):
        request = self.create_write(*arguments)
        if random.random() < 0.03:  # The abandoned attempt races with its retry on another node.
            self.send_attempt(request, self.epoch, timeout_seconds=0.001)
        if self.send_until_answered(request, lambda: self.epoch)["status"] in (200, 404, 412, 504):
            self.answered_writes.append(request)

    def run_compare_and_set(self, key, shape):
        read = self.read_row(key, shape)
        if read["status"] == 200:  # Saves the whole row with an unchanged address.
            columns = {**read["reply"]["row"], "weight_grams": random.randrange(10**6)}
            self.write_row("PUT", key, shape, columns, {"If-Match": read["etag"]})
        else:
            self.write_row("PUT", key, shape, generate_address(shape), {"If-None-Match": "*"})

    def write_large_row(self, key, shape="v1", byte_count=None):
        byte_count = byte_count or 1000 + int(60_000 * random.random() ** 3)
        padding = random.randbytes(byte_count // 2).hex()
        self.write_row("PUT", key, shape, {**generate_address(shape), "recipient": padding})

    def run_large_row_operation(self):
        key, shape = random.choice(LARGE_KEYS), random.choice(["v1", "v2"])
        match random.choices(["put", "read", "delete"], [7, 2, 1])[0]:
            case "put":
                self.write_large_row(key, shape)
            case "read":
                self.read_row(key, shape)
            case "delete":
                self.write_row("DELETE", key, shape)

    def scan_table(self):
        """Reads every page, and records the keys in the order of their arrival."""
        time.sleep(random.uniform(3, 10))
        start, keys = time.monotonic(), []
        request = {"method": "GET", "key": None, "shape": "default"}
        while (page := self.send_until_answered(request))["status"] == 200:
            keys += [row["key"] for row in page["reply"]["rows"]]
            if not (request := create_next_page_request(request, page["reply"])):
                self.recorder.append_record("scan", start, keys=keys)
                return

    def run_random_operation(self):
        key = (random.choice(COLD_KEYS) if random.random() < 0.1
               else HOT_KEYS[int(len(HOT_KEYS) * random.random() ** 2)])
        shape = random.choice(["v1", "v2"])
        weights = {"read": 40, "put": 10, "patch": 8, "patch_street": 6, "compare_and_set": 15,
                   "delete": 4, "stale": 4, "replay": 4, "unretried": 8, "scan": 0.3}
        match random.choices(list(weights), weights.values())[0]:
            case "read":
                self.read_row(key, random.choice(["v1", "v2", "default"]))
            case "put":
                self.write_row("PUT", key, shape, generate_address(shape))
            case "patch":
                self.write_row("PATCH", key, shape, {"status": random.choice([None, "", "sent"])})
            case "patch_street":
                self.write_row("PATCH", key, "v2", {"street": generate_street()})
            case "compare_and_set":
                self.run_compare_and_set(key, shape)
            case "delete":
                self.write_row("DELETE", key, shape)
            case "stale":
                epoch = max(1, self.epoch - random.randint(1, 4))
                request = self.create_write("PUT", key, shape, generate_address(shape))
                self.send_until_answered(request, lambda: epoch, retry_stale_epoch=False)
            case "replay" if self.answered_writes:
                self.send_attempt(random.choice(self.answered_writes[-500:]), self.epoch)
            case "unretried":
                key = random.choice(UNRETRIED_KEYS)
                request = self.create_write("PUT", key, shape, generate_address(shape))
                self.send_attempt({**request, "headers": {}}, self.epoch)
                self.read_row(key, shape)
            case "scan":
                request = self.scan_request or {"method": "GET", "key": None,
                                                "shape": random.choice([shape, "default"])}
                self.scan_request = create_next_page_request(request, self.send_attempt(request)["reply"])


def create_next_page_request(request, reply):
    """The field cursor_shape is recorded, and not sent."""
    return reply.get("next_cursor") and {"cursor_shape": reply["shape"], **request,
                                         "cursor": reply["next_cursor"]}


def generate_street():
    return f"{random.randint(1, 9999)} {random.choice(['Alder', 'Pine', 'Elm', 'Cedar'])} St"


def generate_address(shape):
    """Returns columns that a round trip through the other shape would change."""
    street = f"{generate_street()} Apt {random.randint(1, 999)}"
    city, region, postal_code = random.choice(CITIES)
    if shape == "v1":
        return {"address": f"{street} {city} {region} {postal_code}".lower()}
    return {"street": street, "city": city, "region": region, "postal_code": postal_code}
