"""Sums up what run.sh or harrow.sh left: python3 summary.py DIR. Means are geometric."""
import json, sys
from pathlib import Path
from statistics import geometric_mean, mean
ways = {}
for file in sorted(Path(sys.argv[1]).glob("*/*/report.json")):
    ways.setdefault(file.parent.name, {})[file.parent.parent.name] = json.loads(file.read_text())["runs"][0]
for way, nights in ways.items():
    runs = nights.values()
    assert all(run["bytes_verified"] == run["bytes_expected"] for run in runs), way
    print(f"{way:16} {len(runs)} nights, makespan {geometric_mean(run['makespan_s'] for run in runs):.0f} s,",
          f"mean job {geometric_mean(run['job_mean_s'] for run in runs):.1f} s,",
          f"{sum(run['fetch_timeouts'] for run in runs)} timeouts, longest wait {max(run['fetch_wait_max_s'] for run in runs):.0f} s")
for prefix in [prefix for prefix in ("", "rewired-") if prefix + "learned" in ways]:
    ratios = [run["makespan_s"] / ways[prefix + "first"][night]["makespan_s"] for night, run in ways[prefix + "learned"].items()]
    print(f"{prefix}learned against first: {geometric_mean(ratios) - 1:+.1%}, from {min(ratios) - 1:+.1%} to {max(ratios) - 1:+.1%}")
runs = ways["learned"].values()
for key in "forecast_error_at_half_way", "forecast_error_worst_after":
    errors = [run[key] for run in runs]
    print(f"{key}: {sum(abs(e) <= .05 for e in errors)} within 5%, {sum(abs(e) <= .1 for e in errors)} within 10%, worst {max(errors, key=abs):+.1%}")
print(f"The range held {mean(run['forecast_range_held_share'] for run in runs):.0%} of the time")
