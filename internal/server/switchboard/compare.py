#!/usr/bin/env python3
"""Runs the lab on the loads by which the poller and the goroutines are compared, and prints a line for each.

    compare.py build DIR [TAGS]           from the repository's root; once for each design
    compare.py run DIR LOAD...            then alternately

TAGS are none for the poller, goroutines, or goroutines,sharedwriters.
The build never spreads the fleet by itself, so that the leader has every connection in every run.
"""
import json, os, pathlib, re, shutil, subprocess, sys, tempfile

EACH, RIDING = ("bench/steady", ""), ("bench/steady", "--style riding")
LEADER_LOST = "timeline=[{id:~crash,at_s:~4,do:~kill,target:~[leader],how:~power}]"
LOADS = {  # A name that ends in +tls uses mutual TLS, and one with +spread spreads the fleet from the start.
    "each-4k": (EACH, ""),
    "each-12k": (EACH, "nodes=12000"),
    "250ms-4k": (RIDING, "heartbeat_interval_s=0.25"),
    "100ms-4k": (RIDING, "heartbeat_interval_s=0.1"),
    "250ms-12k": (RIDING, "heartbeat_interval_s=0.25 nodes=12000"),
    "100ms-12k": (RIDING, "heartbeat_interval_s=0.1 nodes=12000"),
    "idle-4k": (RIDING, "heartbeat_interval_s=0.25 writes_per_s=0 reads_per_s=0 handovers_per_s=0 stale_per_s=0"),
    "crash-4k": (RIDING, "heartbeat_interval_s=0.1 " + LEADER_LOST),
    "crash-12k": (RIDING, "heartbeat_interval_s=0.25 nodes=12000 " + LEADER_LOST),
    "flood": (("fleet/flood", "--style riding"), "duration_s=24"),
}

def build(into, tags=""):
    source = pathlib.Path("internal/core/replica/spread.go").resolve()
    with tempfile.TemporaryDirectory() as scratch:
        never, overlay = pathlib.Path(scratch, "spread.go"), pathlib.Path(scratch, "overlay.json")
        never.write_text(source.read_text().replace("spreadFor = time.Hour", "spreadFor = 0 * time.Hour"))
        overlay.write_text(json.dumps({"Replace": {str(source): str(never)}}))
        subprocess.run(["go", "build", "-overlay", overlay, "-tags", tags, "-o", into + "/", "./cmd/tenure-lab"], check=True)

def run(built, name):
    load, *options = name.split("+")
    (workload, flags), changes = LOADS[load]
    text = pathlib.Path(f"workloads/{workload}.yaml").read_text()
    for change in ["duration_s=12"] + changes.split():
        field, value = change.split("=")
        text = re.sub(rf"(?m)^{field}:.*\n", "", text) + f"{field}: {value.replace('~', ' ').replace(',', ', ')}\n"
    out = pathlib.Path(tempfile.mkdtemp())
    (out / "workload.yaml").write_text(text)
    command = [f"{built}/tenure-lab", "run", out / "workload.yaml", "--out", out, "--sample", "100", *flags.split()]
    command += ["--tls"] * ("tls" in options)
    environment = os.environ | {"TENURE_SPREAD": str("spread" in options)}
    said = subprocess.run(["timeout", "75", *command], env=environment, capture_output=True, text=True)
    if not (out / "report.json").exists():
        return print(name, "no report:", (said.stdout + said.stderr)[-100:].split("\n"))
    r = json.loads((out / "report.json").read_text())
    busiest = max(s["cpu_cores"] for s in r["servers"].values())
    waits = "/".join(f"{r[f'renew_{p}_ms']:.1f}" for p in ("p50", "p99", "p999", "max"))
    print(f"{name} {r['verdict']} cores={r['server_cpu_cores']:.2f} busiest={busiest:.2f} renew={waits} wait={r['wait_max_ms']:.0f}",
          f"mb={r['memory_max_mb']:.0f} elections={r['leader_changes']} lost={r['lost_leases']} writes={r['writes_per_s']:.0f}", flush=True)
    shutil.rmtree(out)

if sys.argv[1] == "build":
    build(*sys.argv[2:])
else:
    for name in sys.argv[3:]:
        run(sys.argv[2], name)
