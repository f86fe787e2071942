// Runs a JSON array of [SQL, ...PARAMETERS] in better-sqlite3. Usage: node run_statements.js EXTENSION URI STATEMENTS
const Database = require("better-sqlite3");

const [extension, uri, statements] = process.argv.slice(2);
new Database(":memory:").loadExtension(extension);
const database = new Database(uri.replaceAll("/", "%2F"));
for (const [sql, ...parameters] of JSON.parse(statements)) database.prepare(sql).run(...parameters);
database.close();
