// Two replicas increment one row. Usage: node better_sqlite3.js EXTENSION FIRST_URI SECOND_URI
const assert = require("node:assert");
const Database = require("better-sqlite3");

const [extension, ...uris] = process.argv.slice(2);
new Database(":memory:").loadExtension(extension);
// better-sqlite3 requires that the part before the last slash is an existing directory.
const [first, second] = uris.map((uri) => new Database(uri.replaceAll("/", "%2F")));
const increment = "UPDATE job SET counter = counter + 1 WHERE id = 1";

first.exec(increment);
assert.throws(() => second.exec(increment), { code: "SQLITE_BUSY_SNAPSHOT" });
second.transaction(() => second.exec(increment))();
assert.equal(JSON.parse(first.prepare("SELECT lazypage_sync()").pluck().get()).lsn, 3);
assert.equal(first.prepare("SELECT counter FROM job WHERE id = 1").pluck().get(), 2);
assert(JSON.parse(first.prepare("SELECT lazypage_set_offline(?)").pluck().get(1)).is_offline);
