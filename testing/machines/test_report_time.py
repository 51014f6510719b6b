"""Tests report-time on a constructed run of ten shards, whose copy starts at 10 s."""
import json
import subprocess
import tempfile
import unittest
from pathlib import Path

ORIGIN_SECONDS = 1000
SHARD_COUNT = 10
SLOW_SHARD = 7


def create_span(name: str, index: int, end_seconds: float, completed: bool = True, reason: str = "") -> dict:
    return dict(name=name, epoch=2, index=index, interval=dict(start_seconds=10, end_seconds=end_seconds), completed=completed,
                row_count=900 if index == SLOW_SHARD else 100, reason=reason)


def create_sample(second: int, shard: int) -> dict:
    """Of four cores, one is busy in the baseline and two are busy afterwards."""
    usage = dict(user=1, idle=3) if second < 10 else {"user": 1.6, "softirq": 0.4, "iowait": 1, "idle": 1, "sessions postgres app IO:WalSync": 3}
    return dict(start=ORIGIN_SECONDS + second, end=ORIGIN_SECONDS + second + 1, loop_micros=2000 if shard == SLOW_SHARD else 1000, **usage)


def report_time(spans: list[dict], *arguments: str) -> str:
    latency = dict(p50_ms=1.0, p99_ms=9.0)
    baseline = dict(start_seconds=0, end_seconds=10, writes=latency, reads=latency)
    step = baseline | dict(name="advance", in_migration_time=True, seconds=30, start_seconds=10, end_seconds=40)
    cutover = dict(target_site="b", end_seconds=45, history=[], shard_write_pauses_ms=[100.0 + 10 * shard for shard in range(SHARD_COUNT)])
    report = dict(scenario="test", passed=True, failure="", shard_count=SHARD_COUNT, row_count=1, writes_per_second=1, reads_per_second=1,
                  failed_request_count=0, violation_count=0, migration_seconds=30, duration_seconds=50, start_time_millis=1000 * ORIGIN_SECONDS,
                  latency=dict(baseline=baseline), steps=[step], switches=[cutover], spans=spans)
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "report.json").write_text(json.dumps(report))
        for shard in range(SHARD_COUNT):
            output = Path(directory, str(shard))
            output.mkdir()
            (output / "machine.json").write_text(json.dumps(dict(role="database-a", shard=shard)))
            lines = [json.dumps(create_sample(second, shard)) for second in range(50)]
            (output / "sample-machine.log").write_text("\n".join(lines) + '\n{"start": 10')
        return subprocess.check_output([Path(__file__).with_name("report-time"), directory, *arguments], text=True)


class ReportTimeTest(unittest.TestCase):
    copies = [create_span("copy", shard, 40 if shard == SLOW_SHARD else 20 + shard) for shard in range(SHARD_COUNT)]

    def test_tables_have_the_tail_its_cause_and_the_shares(self):
        text = report_time(self.copies)
        for expected in ("| copy | 10 | 14 | 19 | 30 | 11 | 10 (database-a) | 7 |", "| copy | database-a | 40 | 10 | 25 | 0 | 25 |", "IO:WalSync 3.0",
                         "| copy | median | 100 | 0.0 | 1000 |", "|  | 7 | 900 | 0.0 | 2000 |", "| b | 1 | 140 | 180 | 190 | 190 | 9 (1x) |"):
            self.assertIn(expected, text)

    def test_shards_that_never_blocked_a_gate_count_as_finished(self):
        spans = [create_span("gate conversion", 0, 30, reason="shard 4 has rows"), create_span("gate conversion", 1, 15)]
        self.assertIn("| conversion | 10 | 0.0 | 5.0 | 20 | 15 | 6.7 (database-a) | 4 |", report_time(spans))

    def test_unfinished_shard_has_no_end(self):
        self.assertIn("| 19 | unfinished | unfinished |", report_time(self.copies + [create_span("copy", SLOW_SHARD, 50, completed=False)]))

    def test_compact_form_is_limited(self):
        spans = [span | dict(name=f"task{number}") for number in range(30) for span in self.copies]
        self.assertTrue(1800 < len(report_time(spans, "--compact")) <= 2000)


if __name__ == "__main__":
    unittest.main()
