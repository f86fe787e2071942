"""Draws the plots in docs/plots. A line or bar is a median, and a dot is one run."""

import argparse
import csv
import math
import pathlib
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import StrMethodFormatter

Row = dict[str, str]

ROOT_DIRECTORY = pathlib.Path(__file__).parents[2]
# Okabe and Ito's palette, which stays distinct under color blindness.
COLORS = ["#0072B2", "#D55E00", "#009E73", "#CC79A7", "#E69F00", "#56B4E9"]
PEER_COLOR = "#999999"
SYSTEM_NAMES = {"graft": "Graft", "turso": "Turso Sync", "litestream": "Litestream VFS"}
WAKE_TARGET_S = 2.0
# The default of benchmarks/peers/compare.py.
PEER_TIMEOUT_S = 90
NUMBER_FORMAT = "{x:,g}"


def read_rows(path: pathlib.Path) -> list[Row]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def group_rows(rows: Iterable[Row], column: str) -> dict[str, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[column]].append(row)
    return groups


def read_numbers(rows: Iterable[Row], column: str) -> list[float]:
    return [float(row[column]) for row in rows]


def compute_medians(rows: list[Row], x_column: str, y_column: str) -> list[tuple[float, float]]:
    groups = group_rows(rows, x_column).items()
    return sorted((float(x), statistics.median(read_numbers(it, y_column))) for x, it in groups)


def draw_wake_latency(figure: Figure, directory: pathlib.Path) -> None:
    axes = figure.subplots()
    rows = read_rows(directory / "wake-latency.csv")
    finite_p99_ms = filter(math.isfinite, read_numbers(rows, "p99_ms"))
    top_s = 1.25 * max([WAKE_TARGET_S, *(it / 1000 for it in finite_p99_ms)])
    load_column = "offered_commits_per_s"
    for index, (series, series_rows) in enumerate(group_rows(rows, "series").items()):
        color = COLORS[index]
        for percentile, style in [("p99", "-"), ("p50", "--")]:
            medians = compute_medians(series_rows, load_column, f"{percentile}_ms")
            loads, times_s = [x for x, _ in medians], [min(y / 1000, top_s) for _, y in medians]
            axes.plot(loads, times_s, style, color=color, label=f"{series}: {percentile}")
            for row in series_rows:
                time_s = float(row[f"{percentile}_ms"]) / 1000
                marker = "." if time_s < top_s else "^"
                point = (float(row[load_column]), min(time_s, top_s))
                axes.plot(*point, marker, color=color, clip_on=False)
    if math.inf in read_numbers(rows, "p99_ms"):
        axes.plot([], [], "k^", label="off the scale, or infinite (unfinished wakes)")
    axes.axhline(WAKE_TARGET_S, color="black", linestyle=":", linewidth=1, label="p99 target")
    axes.set(xlabel="Offered load, commits/s", ylabel="Wake to first acknowledgement, s")
    axes.set(xlim=(0, None), ylim=(0, top_s), title="Wake latency on the bad link")
    axes.xaxis.set_major_formatter(StrMethodFormatter(NUMBER_FORMAT))
    figure.legend(loc="outside lower center", ncols=2)


def draw_scaling(figure: Figure, directory: pathlib.Path) -> None:
    axes = figure.subplots()
    rows = read_rows(directory / "scaling.csv")
    for index, (series, series_rows) in enumerate(group_rows(rows, "series").items()):
        color = COLORS[index]
        medians = compute_medians(series_rows, "server_count", "commits_per_s")
        counts, rates = [x for x, _ in medians], [y for _, y in medians]
        axes.plot(counts, rates, color=color, label=series)
        axes.plot(counts, [rates[0] * count / counts[0] for count in counts], ":", color=color)
        run_counts = read_numbers(series_rows, "server_count")
        axes.plot(run_counts, read_numbers(series_rows, "commits_per_s"), "o", color=color)
    axes.plot([], [], "k:", label="linear from the smallest cluster")
    axes.set_xticks(sorted(set(read_numbers(rows, "server_count"))))
    axes.set(xlabel="Servers", ylabel="Commits/s", xlim=(0, None), ylim=(0, None))
    axes.set_title("Throughput by cluster size")
    axes.yaxis.set_major_formatter(StrMethodFormatter(NUMBER_FORMAT))
    figure.legend(loc="outside lower center", ncols=2)


def get_system_label(row: Row) -> str:
    return SYSTEM_NAMES.get(row["system"], f"lazypage, {row['variant']}")


def draw_bar(axes: Axes, label: str, values: Sequence[float], text: str) -> None:
    color = COLORS[0] if label.startswith("lazypage") else PEER_COLOR
    axes.barh(label, statistics.median(values), color=color)
    if len(values) > 1:
        axes.plot(values, [label] * len(values), "k.", markersize=3)
    position = len(axes.containers) - 1
    axes.annotate(text, (max(values), position), (4, 0), textcoords="offset points", va="center")


def draw_wake_case(axes: Axes, rows: list[Row]) -> None:
    """Draws each mode of lazypage, and each peer's variant with the lowest median."""
    times_by_label = defaultdict(list)
    for system_rows in group_rows(rows, "system").values():
        for variant_rows in group_rows(system_rows, "variant").values():
            label = get_system_label(variant_rows[0])
            times_by_label[label].append(read_numbers(variant_rows, "ack_s"))
    for label, variant_times in times_by_label.items():
        times = min(variant_times, key=statistics.median)
        median = statistics.median(times)
        text = f"{median:.1f}" if math.isfinite(median) else f"over {PEER_TIMEOUT_S}"
        draw_bar(axes, label, [min(it, PEER_TIMEOUT_S) for it in times], text)
    axes.set_xlabel("Wake to acknowledgement, s (lower is better)")


def draw_hot_case(axes: Axes, rows: list[Row]) -> None:
    for row in rows:
        rate = float(row["commits_per_s"])
        has_lost_updates = int(row["decrement_count"]) < int(row["acknowledged_count"])
        text = f"{rate:.{int(rate < 100)}f}" + (", loses updates" if has_lost_updates else "")
        draw_bar(axes, get_system_label(row), [rate], text)
    axes.set_title(f"{rows[0]['writer_count']} writers on one database")
    axes.set_xlabel("Commits/s (higher is better)")


def draw_peers(figure: Figure, directory: pathlib.Path) -> None:
    figure.set_size_inches(9.5, 5.5)
    *wake_axes, hot_axes = all_axes = list(figure.subplots(2, 2, squeeze=False).flat)
    cases = group_rows(read_rows(directory / "peers-wake.csv"), "case")
    for axes, (case, rows) in zip(wake_axes, cases.items(), strict=True):
        draw_wake_case(axes, rows)
        count = case.removesuffix(" behind")
        axes.set_title(f"{int(count):,} commits behind" if count.isdigit() else "Cold device")
    draw_hot_case(hot_axes, read_rows(directory / "peers-hot.csv"))
    for axes in all_axes:
        axes.invert_yaxis()
        axes.grid(False, axis="y")
        # Leaves room for the text beside the longest bar.
        axes.margins(x=0.2)


PLOTS: dict[str, Callable[[Figure, pathlib.Path], None]] = {
    "wake-latency": draw_wake_latency,
    "scaling": draw_scaling,
    "peers": draw_peers,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plots", nargs="+", choices=PLOTS, default=list(PLOTS))
    parser.add_argument(
        "--input-dir", type=pathlib.Path, default=ROOT_DIRECTORY / "benchmarks/results"
    )
    parser.add_argument("--output-dir", type=pathlib.Path, default=ROOT_DIRECTORY / "docs/plots")
    parser.add_argument("--format", choices=["svg", "png"], default="svg")
    options = parser.parse_args()
    matplotlib.rcParams.update(
        {
            "axes.axisbelow": True,
            "axes.grid": True,
            "axes.spines.right": False,
            "axes.spines.top": False,
            "axes.titlepad": 10,
            "figure.constrained_layout.h_pad": 0.1,
            "figure.constrained_layout.w_pad": 0.1,
            "grid.color": "#e5e5e5",
            "legend.frameon": False,
            # Together with the absent date, this makes equal data give an equal file.
            "svg.hashsalt": "lazypage",
        }
    )
    options.output_dir.mkdir(parents=True, exist_ok=True)
    for name in options.plots:
        figure = Figure(figsize=(8, 4.8), layout="constrained")
        PLOTS[name](figure, options.input_dir)
        figure.savefig(options.output_dir / f"{name}.{options.format}", metadata={"Date": None})


if __name__ == "__main__":
    main()
