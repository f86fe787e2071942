"""Input: a Kotlin application calls `runTransaction`, and later closes the connection with `use`.
Expected: closing the connection rolls back its open transaction, and closing the replica frees the
directory (M3, RS1). The controls write with `execute` in place of `runTransaction`.
0.4.0: the callback's `Connection` argument is a second handle, which only the garbage collector
closes. So the directory gives `ReplicaLocked`, and an abandoned transaction blocks every write.
"""

from support import Cluster, exit_with_status
from support.kotlin_program import run_kotlin_program

SOURCE = """
const val INSERT_SQL = "INSERT INTO ledger VALUES (1)"

fun checkClosing(name: String, volume: String, write: (Connection) -> Unit) {
    val client = connectClient(5000u)
    val directory = createDirectory()
    client.openReplica(volume, directory).use { replica ->
        replica.sync()
        replica.createConnection().use(write)
    }
    val openError = getErrorKind { client.openReplica(volume, directory).close() }
    checkResult("$name: the directory opens again", openError == null, openError)

    client.openReplica(volume, createDirectory()).use { replica ->
        replica.sync()
        replica.createConnection().use { connection ->
            write(connection)
            connection.executeBatch("BEGIN; $INSERT_SQL")
        }
        val writeError = getErrorKind { replica.execute(INSERT_SQL, listOf(), WriteOptions()) }
        checkResult("$name: closing rolls back", writeError == null, writeError)
    }
}

fun main(volumes: Array<String>) {
    checkClosing("control, execute", volumes[0]) { it.execute(INSERT_SQL) }
    checkClosing("runTransaction", volumes[0]) { connection ->
        connection.runTransaction(createBody { it.execute(INSERT_SQL) })
    }
}
"""

cluster = Cluster()
run_kotlin_program(SOURCE, cluster.create_volume("CREATE TABLE ledger(entry)"))
exit_with_status()
