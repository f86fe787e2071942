"""Runs `lazypage-sim` as further load on the cluster. It checks its own history."""

import argparse
import json
import subprocess
from pathlib import Path

from common import wait_until
from workload import Recorder

WORKLOAD_PATH = Path(__file__).resolve().parents[2] / "benchmarks/workloads/faults.toml"
# The simulator's load continues for this long after the faults' duration, to cover the last fault.
EXTRA_LOAD_SECONDS = 30
SETUP_TIMEOUT_SECONDS = 120


class Simulator:
    def __init__(self, options: argparse.Namespace) -> None:
        directory: Path = options.output_directory
        self.report_path = directory / "simulator.json"
        self.log_path = directory / "simulator.log"
        command = [options.binary_directory / "lazypage-sim", "run", WORKLOAD_PATH]
        command += ["--config", directory / "cluster" / "client.toml", "--report", self.report_path]
        command += ["--history", directory / "simulator-history", "--work-dir", directory / "work"]
        command += [f"--mode={options.simulator_mode}", f"--seed={options.seed}"]
        command += [f"--duration-s={options.duration + EXTRA_LOAD_SECONDS}"]
        command += ["--device-fault-interval-s=10", "--message-fault-percent=2"]
        command += ["--devices-per-process=48"]
        with self.log_path.open("wb") as log_file:
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def wait_for_setup(self) -> None:
        """The setup does not survive faults. Its last phase is `gc`."""
        if not wait_until(lambda: "\ngc: " in self.log_path.read_text(), SETUP_TIMEOUT_SECONDS):
            raise RuntimeError(f"lazypage-sim has not finished its setup; see {self.log_path}")

    def record_result(self, recorder: Recorder) -> None:
        """Waits for the end of the load and of its check."""
        if exit_code := self.process.wait():
            message = f"lazypage-sim exited with {exit_code}; see simulator.log"
            recorder.record_event("failure", kind="SimulatorFailure", message=message)
        else:
            commit_count = json.loads(self.report_path.read_text())["history"]["commits"]
            recorder.record_event("counts", counts={"simulator commits": commit_count})

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()
