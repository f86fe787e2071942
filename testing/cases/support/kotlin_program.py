"""Compiles and runs a Kotlin program against the unchanged bindings.

Requires Java, and the library and the classes that `.ci/run mobile` builds. The compiler is in
$CASE_KOTLIN_DIRECTORY, by default where that check installs it.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from support import check_result

CLASS_PATH = "target/check-output/mobile/tests.jar:/usr/share/java/jna.jar"
DEFAULT_KOTLIN_DIRECTORY = Path.home() / ".cache/lazypage-tools/kotlin-2.3"
PRELUDE = r"""
import dev.lazypage.*
import java.io.File
import java.nio.file.Files
import kotlin.concurrent.thread

fun connectClient(timeoutMs: UInt = 30000u) =
    Client(File(System.getenv("LAZYPAGE_CONFIG")).readText(), timeoutMs)

fun createDirectory() = Files.createTempDirectory("replica").toString()

fun createBody(run: (Connection) -> Unit) = object : TransactionBody {
    override fun runStatements(connection: Connection) = run(connection)
}

fun getErrorKind(call: () -> Unit): ErrorKind? =
    try { call(); null } catch (error: LazypageException.Failed) { error.failure.kind }

fun checkResult(name: String, isCorrect: Boolean, actual: Any?) =
    println("CHECK $isCorrect $name\t$actual")
"""


def run_kotlin_program(source, *arguments, timeout=60):
    """Runs `source`, after PRELUDE, and records each call of `checkResult` as a check."""
    kotlin_directory = Path(os.environ.get("CASE_KOTLIN_DIRECTORY", DEFAULT_KOTLIN_DIRECTORY))
    with tempfile.TemporaryDirectory() as directory:
        source_path = Path(directory, "Case.kt")
        source_path.write_text(PRELUDE + source)
        subprocess.run(
            [kotlin_directory / "bin/kotlinc", "-cp", CLASS_PATH, source_path, "-d", directory],
            env={**os.environ, "CONDA_PREFIX": str(kotlin_directory)},
            check=True,
        )
        properties = [f"-Djava.io.tmpdir={directory}", "-Djna.library.path=target/mobile/release"]
        command = ["java", *properties, "-cp", f"{directory}:{CLASS_PATH}", "CaseKt", *arguments]
        output = subprocess.check_output(command, text=True, timeout=timeout)
    for line in output.splitlines():
        if line.startswith("CHECK "):
            _, is_correct, description = line.split(" ", 2)
            name, actual = description.split("\t", 1)
            check_result(name, json.loads(is_correct), actual)
