// The Kotlin counterpart of crates/cli/examples/client_timings.rs.

import dev.lazypage.*
import java.io.File
import kotlin.system.measureNanoTime

private fun measureMedianMs(count: Int, run: (Long) -> Unit): Double =
    (0L..<count).map { measureNanoTime { run(it) } }.sorted()[count / 2] / 1e6

fun main() {
    val client = Client(File(System.getenv("LAZYPAGE_CONFIG")).readText())
    val replica = client.openReplica("timings", "timings-queries")
    replica.sync()
    val listJobs = { technicianId: Long ->
        val sql = "SELECT id, status, note FROM job WHERE technician_id = ?"
        check(replica.query(sql, listOf(Value.Integer(technicianId))).rows.size == 8)
    }
    val coldQueryMs = measureMedianMs(200) { listJobs(it * 190) }
    val warmQueryUs = measureMedianMs(50_000) { listJobs(0) } * 1e3
    val commitMs = measureMedianMs(200) {
        replica.execute("UPDATE job SET status = hex(randomblob(4)) WHERE id = 0", listOf(), WriteOptions())
    }
    val scanJobs = { index: Long ->
        client.openReplica("timings", "timings-scan$index").use {
            val totals = it.query("SELECT count(*), sum(length(note)) FROM job").rows.single()
            check(totals == listOf(Value.Integer(310_000), Value.Integer(86_800_000)))
        }
    }
    val (coldScanMs, warmScanMs) = List(2) { measureMedianMs(3, scanJobs) }
    println("kotlin %.2f %.1f %.2f %.0f %.0f".format(coldQueryMs, warmQueryUs, commitMs, coldScanMs, warmScanMs))
}
