#!/usr/bin/env python3
"""Draws one row of a scorecard as SVG: a bar for each system's median, and a dot for each run.

    plot_card.py journal/results/scorecard.txt fleet 'TITLE' today=Hawser kafka=Kafka > docs/fleet.svg

Each SYSTEM=LABEL picks a system's lines of `card.txt`. The first is drawn in colour.
"""

import math
import sys
from html import escape
from pathlib import Path
from statistics import median

PANELS = {"p50": "Median wait, ms", "p99": "99th percentile wait, ms", "cpu": "CPU for an event, µs"}
# The card's own limits, from `src/card/run.rs`.
SPOILT_ABOVE = {"stolen": 5.0, "lag": 20.0}
MARGIN, LABEL_WIDTH, PANEL_WIDTH, VALUE_WIDTH, TOP, LINE = 16, 195, 215, 42, 76, 32

Run = dict[str, float]


def sound_runs(lines: list[str], row: str, system: str) -> list[Run]:
    runs = []
    for line in lines:
        if line.startswith(f"run: {row} {system} "):
            if " failed: " in line:
                sys.exit(f"a failed run cannot be drawn: {line}")
            pairs = (word.split("=") for word in line.split() if "=" in word)
            runs.append({name: float(value) for name, value in pairs})
    runs = [run for run in runs if all(run[name] <= most for name, most in SPOILT_ABOVE.items())]
    if not runs or not all(math.isfinite(run[figure]) for run in runs for figure in PANELS):
        sys.exit(f"{system} has no sound run of {row}, or one with an infinite wait")
    return runs


def text(x: float, y: float, words: str, style: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{escape(words)}</text>'


def panel(left: int, heading: str, values: list[list[float]]) -> list[str]:
    start, scale = left + VALUE_WIDTH, (PANEL_WIDTH - VALUE_WIDTH - 2 * MARGIN) / max(map(max, values))
    shapes = [text(left, TOP - 14, heading, 'font-weight="bold"')]
    for place, runs in enumerate(values):
        y, middle = TOP + place * LINE, median(runs)
        colour = "#56b4e9" if place == 0 else "#c4c4c4"
        shapes.append(f'<rect x="{start}" y="{y}" width="{middle * scale:.1f}" height="20" fill="{colour}"/>')
        shapes += [f'<circle cx="{start + run * scale:.1f}" cy="{y + 10}" r="2.5"/>' for run in runs]
        shapes.append(text(start - 6, y + 15, f"{middle:.{int(middle < 100)}f}", 'text-anchor="end"'))
    return shapes


def main(path: str, row: str, title: str, *systems: str) -> None:
    lines = Path(path).read_text(encoding="utf-8-sig").splitlines()
    labels = dict(system.split("=", 1) for system in systems)
    runs = [sound_runs(lines, row, system) for system in labels]
    width, bottom = MARGIN + LABEL_WIDTH + len(PANELS) * PANEL_WIDTH, TOP + len(runs) * LINE
    shapes = [text(MARGIN, 28, title, 'font-size="16" font-weight="bold"')]
    shapes += [text(MARGIN, TOP + place * LINE + 15, label) for place, label in enumerate(labels.values())]
    for place, (figure, heading) in enumerate(PANELS.items()):
        values = [[run[figure] for run in of_system] for of_system in runs]
        shapes += panel(MARGIN + LABEL_WIDTH + place * PANEL_WIDTH, heading, values)
    note = "Shorter is better. Each dot is a run, and each bar and number is the median of the runs."
    shapes.append(text(MARGIN, bottom + 14, note, 'font-size="13" fill="#555"'))
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{bottom + 28}"', end=" ")
    print(f'viewBox="0 0 {width} {bottom + 28}" font-family="sans-serif" font-size="14" fill="#222">')
    print('<rect width="100%" height="100%" fill="white"/>', *shapes, "</svg>", sep="\n")


if __name__ == "__main__":
    if len(sys.argv) < 5 or not all("=" in system for system in sys.argv[4:]):
        sys.exit(__doc__)
    main(*sys.argv[1:])
