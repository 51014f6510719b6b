"""Copies and damages data directories. It knows nothing of the files' contents."""

import random
import subprocess
from collections import defaultdict

PAGE_BYTES = 4096


def copy_with_tar(source_directory, target_directory, delay_seconds_per_mib=0):
    """Files may change or disappear during the copy, for which tar exits with 1 or 2."""
    target_directory.mkdir(parents=True)
    delay_options = (["--checkpoint=1000", f"--checkpoint-action=exec=sleep {delay_seconds_per_mib * 10}"]
                     if delay_seconds_per_mib else [])  # 1,000 records are about 10 MiB.
    order = random.choice(["name", "inode", "none"])
    with subprocess.Popen(["tar", "-c", f"--sort={order}", *delay_options, "-C", source_directory, "."],
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as archiver:
        subprocess.run(["tar", "-x", "-C", target_directory], stdin=archiver.stdout, check=True)


def mix_backups(backup_directories, target_directory):
    """Moves each file, or each subdirectory, from a random backup. That backup may lack it."""
    paths = {path.relative_to(backup) for backup in backup_directories
             for path in backup.rglob("*") if path.is_file()}
    depth = random.choice([1, None])
    choices = defaultdict(lambda: random.choice(backup_directories))
    for path in paths:
        source = choices[path.parts[:depth]] / path
        if source.exists():
            (target_directory / path).parent.mkdir(parents=True, exist_ok=True)
            source.rename(target_directory / path)


def drop_page_cache(trace_path, log_directory):
    """Zeroes the bytes that a failed fsync left in the cache only, and returns their count.

    Linux marks such pages clean, so they reach the disk only if they are written again.
    """
    unsynced, lost = defaultdict(list), defaultdict(lambda: defaultdict(list))
    for line in trace_path.read_text().splitlines():
        event, *numbers = line.split()
        inode, offset, size = map(int, numbers)
        if event == "write":
            for page in range(offset - offset % PAGE_BYTES, offset + size, PAGE_BYTES):
                byte_range = (max(offset, page), min(offset + size, page + PAGE_BYTES))
                unsynced[inode].append((page, [*lost[inode].pop(page, []), byte_range]))
        else:
            for page, byte_ranges in unsynced.pop(inode, []):
                if event == "fail":
                    lost[inode][page] += byte_ranges
    byte_count = 0
    for path in filter(lambda path: path.is_file(), log_directory.rglob("*")):
        status = path.stat()
        with path.open("r+b") as file:
            for byte_ranges in lost[status.st_ino].values():
                for start, end in byte_ranges:
                    file.seek(start)
                    byte_count += file.write(bytes(max(0, min(end, status.st_size) - start)))
    return byte_count
