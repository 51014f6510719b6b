"""Separates what the promotions declared as lost from the history that must survive them."""

import functools
import math
from collections import defaultdict

from cluster import NO_REPLY
from rows import get_observed_version

EPOCHS_PER_PROMOTION = 5_000_000
POSITION_BITS = 45


@functools.cache
def compute_shard(key, shard_count):
    checksum = 0xFFFFFFFF  # CRC-32C
    for byte in key.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return ((checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64 >> 32) % shard_count


class Promotion:
    """The final preview of one promotion. promotion_id is that of the lost site's epochs."""

    def __init__(self, record, attempts_by_write):
        self.record, self.id = record, record["promotion_id"]
        self.lost_writes, self.unanswered_writes, self.first_loss_times = [], defaultdict(list), {}
        for first, *retries in attempts_by_write.values():
            answer = next((attempt for attempt in (first, *retries)
                           if attempt["status"] in (200, 400, 404, 410, 412)), None)
            is_lost = answer and answer["status"] == 200 and self.is_lost(first["key"], answer["reply"]["version"])
            if is_lost:
                self.lost_writes.append(answer)
            is_unanswered = not answer and any(
                attempt["status"] in (NO_REPLY, 504) and attempt["epoch"] // EPOCHS_PER_PROMOTION == self.id
                for attempt in (first, *retries))
            if is_unanswered:
                self.unanswered_writes[first["key"]].append(first)
            if is_lost or is_unanswered:
                self.first_loss_times[first["key"]] = min(first["start"], self.get_first_loss_time(first["key"]))

    def get_first_loss_time(self, key):
        return self.first_loss_times.get(key, math.inf)

    def get_shard(self, key):
        return self.record["shards"][compute_shard(key, len(self.record["shards"]))]

    def is_lost(self, key, version):
        return int(version) >> POSITION_BITS == self.id and version > self.get_shard(key)["last_commit"]

    def is_deposed_reply(self, attempt):
        """Whether the attempt began after the promotion, and was served in the lost site's epochs."""
        return (attempt["start"] > self.record["end"]
                and attempt["reply"].get("epoch", -1) // EPOCHS_PER_PROMOTION == self.id)

    def is_of_lost_history(self, observation):
        key, version = observation["key"], get_observed_version(observation)
        if observation["reply"].get("epoch", -1) // EPOCHS_PER_PROMOTION != self.id:
            return False
        if self.record["is_frozen"] and observation["end"] > self.record["end"]:
            return True
        return self.is_lost(key, version) if version else observation["end"] >= self.get_first_loss_time(key)

    def check_preview(self):
        for write in self.lost_writes:
            if self.get_shard(write["key"])["loss"] == "nothing":
                yield "undeclared_loss", write

    def check_fence(self, attempts):
        """A site that was stopped serves nothing afterwards, and the survivor repeats no lost answer."""
        for attempt in attempts:
            if (not self.record["is_frozen"] and attempt["status"] == 200 and self.is_deposed_reply(attempt)
                    and ("write_id" not in attempt or self.is_lost(attempt["key"], attempt["reply"]["version"]))):
                yield "lost_site_served", attempt

    def check_export(self, rows):
        """An unanswered write may have replaced or deleted a row at the lost site."""
        newest_writes = {write["key"]: write
                         for write in sorted(self.lost_writes, key=lambda write: write["reply"]["version"])}
        exported_ids = {row["id"]: row["notes"] for row in rows}
        for key in {*newest_writes, *exported_ids}:
            newest = newest_writes.get(key)
            allowed_ids = {None if not write or write["method"] == "DELETE" else write["write_id"]
                           for write in (newest, *self.unanswered_writes[key])}
            if exported_ids.get(key) not in allowed_ids:
                yield "wrong_lost_row", {"key": key, "exported": exported_ids.get(key), "expected": newest}
