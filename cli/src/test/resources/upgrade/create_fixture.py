#!/usr/bin/env python3
"""Writes cluster-RELEASE.zip for UpgradeIT. Usage: create_fixture.py LAUNCHER RELEASE [LATER_LAUNCHER]

The archive holds a stopped local cluster, without its tokens.
0.1.0: in the middle of a backfill. rows-v1.json and rows-v2.json hold every row, with its version,
as that release served it.
0.1.0-mixed: every row has the status "new", but the first store node has an earlier rows/,
as in a copy of a running node.
0.2.0-mixed: as 0.1.0-mixed, with LAUNCHER of 0.1.0. LATER_LAUNCHER, of 0.2.0, has then checkpointed
every replica.
0.2.0: rolled back, after an amendment that fails on one row.
0.3.0: one migration is contracted, and the next is in phase site-cutover.
0.4.0-PHASE: a move in that phase, with rows-v2.json. In backfill it is paused halfway, and in
site-cutover the old shape is disabled.
"""

import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile

RELEASE = sys.argv[2]
ARCHIVE = pathlib.Path(__file__).with_name(f"cluster-{RELEASE}.zip")
LAUNCHER = pathlib.Path(sys.argv[1]).resolve()
PLAN = LAUNCHER.parent / "examples/split-address.yaml"
ROW_COUNT = 240
ADDRESSES = ("{} State Highway #35, Wall, NJ 07719",  # Release 0.1.0 takes "#35" for a unit.
             "{} Main St Apt 4, Springfield, IL 62704",
             "ask at gate {}")
# No translator derives this unit from the joined text, so only keeping the write preserves it.
WRITTEN_FIELDS = {"street": "7 Oak Ave", "unit": "rear, left", "city": "Salem", "region": "OR",
                  "postal_code": "97301"}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
has_cut_over = False


def run_command(*arguments, stdin=None):
    return subprocess.run([LAUNCHER, *arguments, "--dir", directory], input=stdin, text=True,
                          check=True, stdout=subprocess.PIPE, cwd=PLAN.parent).stdout


def get_status():
    return json.loads(run_command("migrate", "status", "--json"))


def send_request(method, path, body=None):
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    site = "b" if has_cut_over else "a"
    url = next(node["http_url"] for node in nodes if (node["role"], node["site"]) == ("store", site))
    request = urllib.request.Request(
        f"{url}/v1/tables/shipments/rows{path}", body and json.dumps(body).encode(),
        {"Authorization": "Bearer " + (directory / "app.token").read_text()}, method=method)
    return json.load(OPENER.open(request))


def write_new_shape_rows(keys):
    epoch = get_status()["epoch"]
    for key in keys:
        send_request("PUT", f"/{key}?shape=v2&epoch={epoch}", WRITTEN_FIELDS)


def scan_rows(shape):
    page = send_request("GET", f"?shape={shape}")
    yield from page["rows"]
    while page["next_cursor"]:
        page = send_request("GET", f"?shape={shape}&cursor={page['next_cursor']}")
        yield from page["rows"]


def import_addresses():
    rows = ({"id": f"k{index:03}", "address": ADDRESSES[index % 3].format(index + 1)}
            for index in range(ROW_COUNT))
    run_command("import", "-", stdin="\n".join(map(json.dumps, rows)))


def pause_in_backfill():
    run_command("migrate", "throttle", "10")
    run_command("migrate", "advance")
    # Replicas checkpoint their cursors every 5 s.
    while get_status()["work"]["backfill"]["completed_count"] < ROW_COUNT // 2:
        time.sleep(0.2)
    run_command("migrate", "pause")


def run_move_to_phase():
    global has_cut_over
    phase = RELEASE.removeprefix("0.4.0-")
    import_addresses()
    run_command("migrate", "start", PLAN.name)
    if phase != "expand":
        run_command("migrate", "advance")
        write_new_shape_rows(["a-before", "z-before"])
    if phase == "backfill":
        pause_in_backfill()
    elif phase not in ("expand", "dual-shape"):
        run_command("migrate", "advance", "--force", "--to", phase)
        has_cut_over = phase != "read-flip"
    if phase == "site-cutover":
        run_command("migrate", "disable-old-shape", "--force")
    archive.writestr("rows-v2.json", json.dumps(list(scan_rows("v2"))))


def run_half_of_backfill():
    import_addresses()
    # A second attempt of release 0.1.0 raised no version, so replaying it must not either.
    run_command("migrate", "start", PLAN.name)
    run_command("migrate", "rollback")
    run_command("migrate", "start", PLAN.name)
    run_command("migrate", "advance")
    write_new_shape_rows(["a-before", "z-before"])
    pause_in_backfill()
    write_new_shape_rows(["a-during", "z-during"])
    assert get_status()["work"]["backfill"]["completed_count"] < ROW_COUNT * 0.8
    for shape_name in ("v1", "v2"):
        archive.writestr(f"rows-{shape_name}.json", json.dumps(list(scan_rows(shape_name))))


def write_statuses(status, indexes=range(ROW_COUNT)):
    """Returns once each of the primary's replicas has checkpointed the rows."""
    rows = ({"id": f"k{index:03}", "status": status} for index in indexes)
    run_command("import", "-", stdin="\n".join(map(json.dumps, rows)))
    written_time = time.time()
    while sum(file.stat().st_mtime > written_time for file in directory.rglob("*.manifest")
              if file.parent.parent in list_store_directories()) < 6:
        time.sleep(1)


def list_store_directories():
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    return [directory / f"data/node-{node['id']}" for node in nodes
            if node["role"] == "store" and node["site"] == "a"]


def mix_files():
    rows, backup = list_store_directories()[0] / "rows", pathlib.Path(parent, "rows")
    write_statuses("old")
    shutil.copytree(rows, backup)
    write_statuses("new")
    run_command("cluster", "stop")
    shutil.rmtree(rows)
    shutil.copytree(backup, rows)


def run_later_release_on_mixed_files():
    global LAUNCHER
    mix_files()
    LAUNCHER = pathlib.Path(sys.argv[3]).resolve()
    run_command("cluster", "start")
    write_statuses("new", range(8))


def write_file(name, content):
    file = pathlib.Path(parent, name)
    file.write_text(json.dumps(content))
    return file


def write_weight_plan(down):
    return write_file("plan.yaml", {
        "name": "grams", "table": "shipments", "from": "v1", "to": "v2",
        "operations": [{"transform": {
            "columns": ["weight"], "into": [{"name": "grams", "type": "text"}],
            "up": {"grams": "string(weight)"}, "down": {"weight": down}}}]})


def roll_back_failing_amendment():
    run_command("migrate", "start", write_weight_plan("size(grams)"))
    run_command("migrate", "advance")
    epoch = get_status()["epoch"]
    for key, grams in (("readable-row", "750"), ("unreadable-row", "12 kg")):
        send_request("PUT", f"/{key}?shape=v2&epoch={epoch}", {"grams": grams})
    run_command("migrate", "amend", write_weight_plan("int(grams)"))
    run_command("migrate", "rollback", "--to", "baseline", "--force")


def contract_one_of_two_migrations():
    run_command("import", "-", stdin='{"id": "k", "weight": 750}')
    for number, old_name, new_name in ((1, "weight", "mass"), (2, "mass", "grams")):
        run_command("migrate", "start", write_file("plan.yaml", {
            "name": new_name, "table": "shipments", "from": f"v{number}", "to": f"v{number + 1}",
            "operations": [{"rename_column": {"from": old_name, "to": new_name}}]}))
        run_command("migrate", "advance", "--force", "--to", "contract" if number == 1 else "site-cutover")


with tempfile.TemporaryDirectory() as parent, zipfile.ZipFile(
        ARCHIVE, "w", zipfile.ZIP_DEFLATED) as archive:
    directory = pathlib.Path(parent, "cluster")
    schema = () if RELEASE not in ("0.2.0", "0.3.0") else ("--schema", write_file("schema.yaml", {
        "table": "shipments", "shape": "v1", "key": {"name": "id", "type": "text"},
        "columns": [{"name": "weight", "type": "integer"}]}))
    run_command("cluster", "start", *schema, "--shards", "2", "--set", "memory_mib=1024",
                "--set", "jvm_options=-Dtwoshape.rehearsal=false")
    try:
        {"0.1.0": run_half_of_backfill, "0.1.0-mixed": mix_files,
         "0.2.0-mixed": run_later_release_on_mixed_files,
         "0.2.0": roll_back_failing_amendment,
         "0.3.0": contract_one_of_two_migrations}.get(RELEASE, run_move_to_phase)()
    finally:
        run_command("cluster", "stop")
    config = json.loads((directory / "cluster.json").read_text())
    for node in config["nodes"]:
        node.update(pid=None, data_directory=f"data/node-{node['id']}")
    (directory / "cluster.json").write_text(json.dumps(config, indent=2))
    for file in sorted(directory.rglob("*")):
        if file.is_file() and file.suffix != ".token" and file.parent.name != "logs":
            archive.write(file, file.relative_to(directory))
