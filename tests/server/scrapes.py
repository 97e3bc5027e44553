"""Real pods' metrics, judged by the shipped alert rules."""

import json
import re
import subprocess
import tempfile
import time

from harness import ROOT, get


def scrape(pod, ca_file=None):
    """Every series of every server, with the labels that Prometheus would add."""
    samples = {}
    for id, server in enumerate(pod.json["servers"]):
        target = f'job="tenure",instance="s{id}"'
        try:
            page = get(server["http"], "/metrics", pod.json["token"], ca_file)[1]
        except OSError:
            page = ""
        samples[f"up{{{target}}}"] = int(bool(page))
        for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", page, re.M):
            if not name.endswith("_bucket"):
                samples[f"{name}{{{','.join(filter(None, [target, labels]))}}}"] = float(value)
    return samples


def total(samples, name):
    return sum(value for series, value in samples.items() if series.startswith(name + "{"))


def firing(minutes):
    """The alerts that ever fire, given a scrape for each minute, as pairs of a name and an instance."""
    now = time.time()  # promtool's clock begins at 0.

    def value(series, samples):
        if series not in samples:
            return "stale"
        return f"{samples[series] - now * ('timestamp_seconds{' in series):f}"

    series = [
        {"series": name, "values": " ".join(value(name, samples) for samples in minutes)}
        for name in sorted(set().union(*minutes))
    ]
    ever = f'count_over_time(ALERTS{{alertstate="firing"}}[{len(minutes)}m])'
    # It expects nothing, so promtool prints what it got.
    question = {
        "expr": f"count by (alertname, instance) ({ever})",
        "eval_time": f"{len(minutes) - 1}m",
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [question]}
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": [f"{ROOT}/deploy/prometheus/alerts.yml"], "tests": [test]}, file)
        file.flush()
        done = subprocess.run(
            ["promtool", "test", "rules", file.name], capture_output=True, text=True
        )
    _, has_got, got = (done.stdout + done.stderr).partition("got:")
    assert done.returncode == 0 or has_got, done.stdout + done.stderr
    return set(re.findall(r'alertname="(\w+)"(?:, instance="(\w+)")?', got))
