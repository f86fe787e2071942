"""Input: four Kotlin threads call `runTransaction` on one `Connection`. Each body inserts two rows.
Expected: a call that returns has committed both rows, and a call that throws has committed neither
(M3, W18, B1). In the control, each thread has its own connection.
0.4.0: about one call in ten returns normally with one row or none, because each call rolls back
whatever transaction the connection has, before and after its own attempt.
"""

from support import Cluster, exit_with_status
from support.kotlin_program import run_kotlin_program

SOURCE = """
fun runWriters(name: String, volume: String, isShared: Boolean) {
    val client = connectClient()
    val replica = client.openReplica(volume, createDirectory()).also { it.sync() }
    val sharedConnection = replica.createConnection()
    val errorKinds = java.util.Collections.synchronizedMap(HashMap<Long, ErrorKind?>())
    val threads = (0..3).map { threadIndex ->
        val connection = if (isShared) sharedConnection else replica.createConnection()
        thread {
            for (id in 1000L * threadIndex until 1000L * threadIndex + 100) {
                val body = createBody {
                    it.execute("INSERT INTO ledger VALUES ($id, 'debit')")
                    it.execute("INSERT INTO ledger VALUES ($id, 'credit')")
                }
                errorKinds[id] = getErrorKind { connection.runTransaction(body) }
                Thread.sleep(1)
            }
        }
    }
    threads.forEach(Thread::join)
    val reader = client.openReplica(volume, createDirectory())
    val rows = reader.syncAndQuery("SELECT id FROM ledger").result.rows
    val rowCounts = rows.groupingBy { (it[0] as Value.Integer).v1 }.eachCount()
    val outcomes = errorKinds.map { (id, kind) -> Pair(kind ?: "returned", rowCounts[id] ?: 0) }
    val isAtomic = outcomes.all { (result, count) -> count == if (result == "returned") 2 else 0 }
    val isCorrect = isAtomic && outcomes.size == 400 && rows.isNotEmpty()
    checkResult(name, isCorrect, "calls by (result, rows): ${outcomes.groupingBy { it }.eachCount()}")
}

fun main(volumes: Array<String>) {
    runWriters("control, a connection for each thread", volumes[0], false)
    runWriters("one connection", volumes[1], true)
}
"""

cluster = Cluster()
volumes = [cluster.create_volume("CREATE TABLE ledger(id, entry)") for _ in range(2)]
run_kotlin_program(SOURCE, *volumes)
exit_with_status()
