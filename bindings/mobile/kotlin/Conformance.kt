// The scenario that every client passes. Run it under bindings/conformance/with-cluster.

import dev.lazypage.*
import java.io.File
import kotlin.concurrent.thread

private const val VOLUME = "conformance"
private const val LIST_JOBS = "SELECT id, status FROM job WHERE technician_id = ? ORDER BY id"
private const val READ_STATUS = "SELECT status FROM job WHERE id = ?"
private const val SET_STATUS = "UPDATE job SET status = ? WHERE id = ?"

private fun assertEqual(actual: Any?, expected: Any?) =
    check(actual == expected) { "expected $expected, found $actual" }

private fun assertFails(kind: ErrorKind, call: () -> Unit) {
    val exception = runCatching(call).exceptionOrNull()
    assertEqual((exception as? LazypageException.Failed)?.failure?.kind ?: exception, kind)
}

private fun runCommand(vararg arguments: String): String =
    ProcessBuilder("lazypage", "--json", *arguments).start().inputStream.reader().readText()

private fun Replica.listJobs(technicianId: Long) = query(LIST_JOBS, listOf(Value.Integer(technicianId)))

private fun Replica.readStatus(jobId: Long) = query(READ_STATUS, listOf(Value.Integer(jobId)))

private fun Replica.setStatus(jobId: Long, status: String, options: WriteOptions = WriteOptions()) =
    execute(SET_STATUS, listOf(Value.Text(status), Value.Integer(jobId)), options)

private fun Replica.assertStatus(jobId: Long, expected: String) =
    assertEqual(readStatus(jobId).rows, listOf(listOf(Value.Text(expected))))

private fun expireSnapshot(lsn: ULong) {
    for (lease in Regex(""""lease_id":"(\d+)"""").findAll(runCommand("lease", "list", VOLUME))) {
        runCommand("lease", "revoke", VOLUME, lease.groupValues[1])
    }
    val deadline = System.nanoTime() + 120_000_000_000
    while ("SnapshotExpired" !in runCommand("page", "read", VOLUME, "0", "--snapshot", "$lsn")) {
        check(System.nanoTime() < deadline) { "snapshot $lsn did not expire" }
        runCommand("gc", VOLUME)
    }
}

private fun runScenario(client: Client) {
    var tablet = client.openReplica(VOLUME, "conformance-tablet")
    val office = client.openReplica(VOLUME, "conformance-office")

    // Lazy read
    tablet.sync()
    val jobs = tablet.listJobs(7)
    assertEqual(jobs.rows, (0L..7L).map { listOf(Value.Integer(7 + 2500 * it), Value.Text("scheduled")) })
    check(jobs.statistics.pagesFetched in 1UL..29UL && jobs.statistics.roundTrips == 1UL)
    assertEqual(tablet.listJobs(7).statistics.pagesFetched, 0UL)

    // Stale refusal
    val officeScreen = office.syncAndQuery("SELECT status FROM job WHERE id = 7").result
    assertEqual(officeScreen.rows, listOf(listOf(Value.Text("scheduled"))))
    check(!office.setStatus(7, "urgent").isQueued)
    assertFails(ErrorKind.STALE_SNAPSHOT) { tablet.setStatus(7, "started") }
    check(tablet.listOutbox().isEmpty())

    // Pinned query
    tablet.pinQuery("other jobs", LIST_JOBS, listOf(Value.Integer(900)))
    office.setStatus(900, "urgent")
    tablet.sync()
    tablet.setOffline(true)
    assertEqual(tablet.listJobs(900).rows[0][1], Value.Text("urgent"))
    assertFails(ErrorKind.NOT_RESIDENT) { tablet.readStatus(1700) }

    // Offline write across a restart
    val queued = tablet.setStatus(2507, "done")
    check(queued.isQueued)
    tablet.close()
    tablet = client.openReplica(VOLUME, "conformance-tablet")
    tablet.assertStatus(2507, "done")
    office.setStatus(1700, "urgent")
    assertEqual(tablet.sync().committedIds, listOf(queued.transactionId))
    office.sync()
    office.assertStatus(2507, "done")

    // Read token
    val screen = tablet.readStatus(5007)
    office.setStatus(5007, "cancelled")
    tablet.sync()
    for (mode in WriteMode.entries) {
        val options = WriteOptions(basedOn = listOf(screen.readToken), mode = mode)
        assertFails(ErrorKind.CONFLICT) { tablet.setStatus(5007, "done", options) }
    }

    // Conflict
    tablet.setOffline(true)
    tablet.setStatus(7507, "done")
    office.setStatus(7507, "cancelled")
    tablet.setOffline(false)
    val refused = tablet.sync().conflicts.single()
    assertEqual(refused.state to refused.statements.single().sql, WriteState.REFUSED to SET_STATUS)
    check(Value.Text("cancelled") in refused.failure!!.conflict!!.found.rows.flatten())
    tablet.discardWrite(refused.transactionId)
    tablet.assertStatus(7507, "cancelled")

    // Resolution
    tablet.setOffline(true)
    tablet.setStatus(7507, "on site")
    tablet.setStatus(7507, "done", WriteOptions(isBackground = true))
    check(tablet.getUploadProgress().totalBytes > 0UL)
    office.setStatus(7507, "urgent")
    tablet.setOffline(false)
    tablet.sync()
    val conflict = tablet.listConflicts().single()
    val expectedColumn = ColumnConflict("status", Value.Text("cancelled"), Value.Text("done"), Value.Text("urgent"))
    val key = mapOf("id" to Value.Integer(7507))
    val expectedRow = RowConflict("job", key, RowCause.ASSIGNED, false, false, false, listOf(expectedColumn))
    assertEqual(conflict.rows, listOf(expectedRow))
    tablet.resolveConflict(conflict.token, Resolution.Values(mapOf("status" to Value.Text("review"))))
    check(tablet.sync().conflicts.isEmpty() && tablet.listOutbox().isEmpty())
    office.sync()
    office.assertStatus(7507, "review")

    // Reset
    office.setStatus(1200, "cancelled")
    val oldLsn = tablet.sync().lsn
    office.setStatus(1200, "urgent")
    expireSnapshot(oldLsn)
    assertFails(ErrorKind.SNAPSHOT_EXPIRED) { tablet.readStatus(1200) }
    tablet.sync()
    tablet.assertStatus(1200, "urgent")
    assertEqual(tablet.listJobs(900).statistics.pagesFetched, 0UL)
}

private fun checkConnection(client: Client) {
    val replica = client.openReplica(VOLUME, "conformance-connection", userVersion = 1)
    replica.sync()
    val connection = replica.createConnection()
    connection.executeBatch(
        """
        CREATE TABLE parent (id INTEGER PRIMARY KEY, name);
        CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
        BEGIN
        """,
    )
    val text = Value.NonUtf8Text(byteArrayOf(0x4d, -0x1c))
    val parentId = connection.execute("INSERT INTO parent (name) VALUES (?)", listOf(text)).lastInsertRowid!!
    connection.execute("INSERT INTO child VALUES (?)", listOf(Value.Integer(parentId)))
    assertFails(ErrorKind.SQL_ERROR) { connection.execute("PRAGMA foreign_keys = OFF") }
    check(connection.isInTransaction() && !connection.execute("COMMIT").commit!!.isQueued)
    val stored = replica.query("SELECT name FROM parent").rows[0][0]
    check((stored as Value.NonUtf8Text).v1.contentEquals(text.v1))

    // A pragma lasts on a connection, and is refused where it would be lost.
    assertFails(ErrorKind.SQL_ERROR) { replica.execute("PRAGMA foreign_keys = OFF", listOf(), WriteOptions()) }
    connection.executeBatch("PRAGMA foreign_keys = OFF; DELETE FROM parent; PRAGMA user_version = 2")
    assertEqual(replica.query("SELECT * FROM child").rows, listOf(listOf(Value.Integer(parentId))))

    runCommand("volume", "require-user-version", VOLUME, "2")
    assertFails(ErrorKind.SCHEMA_OUTDATED) { replica.setStatus(7, "done", WriteOptions(mode = WriteMode.CHECKED)) }
}

private fun checkContendedTransactions(client: Client) {
    runCommand("volume", "create", "counters")
    val replicas = List(4) { index -> client.openReplica("counters", "conformance-counter-$index") }
    replicas[0].execute("CREATE TABLE counter (value); INSERT INTO counter VALUES (0)", listOf(), WriteOptions())
    val increment = object : TransactionBody {
        override fun runStatements(connection: Connection) {
            val value = (connection.execute("SELECT value FROM counter").rows[0][0] as Value.Integer).v1
            connection.execute("UPDATE counter SET value = ?", listOf(Value.Integer(value + 1)))
        }
    }
    val threads = replicas.mapIndexed { index, replica ->
        val connection = replica.createConnection(if (index % 2 == 0) WriteMode.STRICT else WriteMode.CHECKED)
        thread { repeat(5) { connection.runTransaction(increment) } }
    }
    threads.forEach(Thread::join)

    val failure = object : TransactionBody {
        override fun runStatements(connection: Connection) {
            increment.runStatements(connection)
            error("the application rolls back")
        }
    }
    assertFails(ErrorKind.INTERNAL) { replicas[0].createConnection().runTransaction(failure) }
    assertEqual(replicas[0].syncAndQuery("SELECT value FROM counter").result.rows, listOf(listOf(Value.Integer(20))))
}

private fun createToken(lifetime: String): String {
    val output = runCommand("token", "create", "--volume", VOLUME, "--access", "read", "--expires", lifetime)
    return Regex(""""token":"(.*?)"""").find(output)!!.groupValues[1]
}

private fun checkTokenRefresh(config: String) {
    var isBackendReachable = false
    val provider = object : TokenProvider {
        override fun fetchToken() = if (isBackendReachable) createToken("1h") else error("unreachable")
    }
    val client = Client(config, tokenProvider = provider)
    client.setToken(createToken("0s"))
    val replica = client.openReplica(VOLUME, "conformance-refresh")
    assertFails(ErrorKind.TOKEN_EXPIRED) { replica.sync() }
    isBackendReachable = true
    replica.sync()
    replica.assertStatus(1200, "urgent")
}

private fun checkWatch(client: Client) {
    val tablet = client.openReplica(VOLUME, "conformance-watch")
    val office = client.openReplica(VOLUME, "conformance-watch-office")
    val watch = tablet.watch(READ_STATUS, listOf(Value.Integer(41)))
    fun assertNextStatus(expected: String) =
        watch.waitForRows(120_000U)!!.also { assertEqual(it.rows, listOf(listOf(Value.Text(expected)))) }
    assertNextStatus("scheduled")
    office.setStatus(42, "urgent")
    office.setStatus(41, "urgent")
    val screen = assertNextStatus("urgent")
    tablet.setOffline(true)
    tablet.setStatus(41, "done", WriteOptions(basedOn = listOf(screen.readToken)))
    assertNextStatus("done")
    val waiter = thread { watch.waitForRows() }
    watch.cancel()
    waiter.join()
}

fun main() {
    val config = File(System.getenv("LAZYPAGE_CONFIG")).readText()
    runScenario(Client(config))
    checkTokenRefresh(config)
    checkWatch(Client(config))
    checkConnection(Client(config))
    checkContendedTransactions(Client(config))
    // The example of docs/reference/mobile.md, which the build extracts.
    runWakeCycle(config, "example-replica")
    println("Kotlin conformance passed")
}
