"""Draws rack 0's uplinks and the cluster's moves from timelines: plot.py OUT.svg TITLE=CSV..."""

import csv
import sys

WIDTH, LOAD_HEIGHT, MOVES_HEIGHT, SECONDS, MOVES_MAX = 400, 100, 40, 110, 400
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]


def line(rows, column, top, height, full, colour):
    points = " ".join(
        f"{float(row['time_s']) / SECONDS * WIDTH:.0f},{top + height * (1 - min(1, float(row[column]) / full)):.0f}"
        for row in rows
    )
    return f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width=".8"/>'


def panel(index, title, path):
    with open(path) as file:
        rows = [row for row in csv.DictReader(file) if float(row["time_s"]) <= SECONDS]
    parts = [f'<g transform="translate({50 + index % 2 * (WIDTH + 60)},{45 + index // 2 * 200})">']
    parts.append(f'<text y="-6" font-weight="bold">{title}</text>')
    for top, height, label in ((0, LOAD_HEIGHT, "100%"), (LOAD_HEIGHT + 10, MOVES_HEIGHT, MOVES_MAX)):
        parts.append(f'<rect y="{top}" width="{WIDTH}" height="{height}" fill="none" stroke="#bbb"/>')
        parts.append(f'<text x="-4" y="{top + 9}" text-anchor="end">{label}</text>')
    parts += [line(rows, f"rack0/spine{spine}/up", 0, LOAD_HEIGHT, 1, COLOURS[spine]) for spine in range(4)]
    parts.append(line(rows, "moves", LOAD_HEIGHT + 10, MOVES_HEIGHT, MOVES_MAX, "#333"))
    parts += [f'<text x="{s / SECONDS * WIDTH:.0f}" y="164" text-anchor="middle">{s} s</text>' for s in (0, 50, 100)]
    return "\n".join(parts + ["</g>"])


panels = [panel(index, *argument.split("=")) for index, argument in enumerate(sys.argv[2:])]
with open(sys.argv[1], "w") as out:
    out.write(
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{2 * WIDTH + 130}" height="{30 + (len(panels) + 1) // 2 * 200}"'
        ' font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>'
        '<text x="50" y="16">Above: the load of rack 0\'s four uplinks (the orange one has a quarter of its capacity).'
        " Below: running transfers moved in each quarter second.</text>\n" + "\n".join(panels) + "</svg>\n"
    )
