//! A cluster per test, a runner for `lazypage` commands, and comparisons with plain SQLite.
#![allow(dead_code, reason = "each helper serves only some of the test modules")]

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    ops::Deref,
    path::{Path, PathBuf},
    process::{Command, Output},
    time::{Duration, Instant},
};

use lazypage_cluster::{ClusterOptions, LocalCluster};
use rusqlite::{Connection, types::Value as SqlValue};
use serde_json::Value;
use tempfile::TempDir;

pub const PAGE_SIZE: usize = 4096;
pub const BINARY: &str = env!("CARGO_BIN_EXE_lazypage");
/// Long enough for any step on a busy two-core machine.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// A running cluster of three nodes and three stores. Dereferences to its [`LocalCluster`].
pub struct TestCluster {
    cluster: LocalCluster,
    pub cli: Cli,
}

impl TestCluster {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(edit_options: impl FnOnce(&mut ClusterOptions)) -> Self {
        let cluster = Self::create_with(edit_options);
        cluster.start_all().unwrap();
        cluster
    }

    /// Creates the cluster without starting it, so that its configuration can be edited first.
    pub fn create_with(edit_options: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut options =
            ClusterOptions { binary: Some(BINARY.into()), ..ClusterOptions::for_tests() };
        edit_options(&mut options);
        let cluster = LocalCluster::create_temporary(options).unwrap();
        let cli = Cli::new(cluster.layout().client_config_file());
        Self { cluster, cli }
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

/// Runs `lazypage` in a temporary directory, so that files and replicas can have relative names.
///
/// A command line is split like a shell's: `cli.run_ok("sql jobs 'SELECT 1' --replica tablet")`.
pub struct Cli {
    directory: TempDir,
    config_file: PathBuf,
}

impl Cli {
    pub fn new(config_file: impl Into<PathBuf>) -> Self {
        Self { directory: TempDir::new().unwrap(), config_file: config_file.into() }
    }

    /// Returns the absolute path of a file in the working directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(shlex::split(command_line).expect("the quotes are balanced"));
        command.current_dir(self.directory.path());
        command.env("LAZYPAGE_CONFIG", &self.config_file).env_remove("LAZYPAGE_TOKEN");
        command.env("XDG_CACHE_HOME", self.get_path("cache"));
        command
    }

    /// Runs a command with `--json`.
    pub fn run(&self, command_line: &str) -> JsonOutput {
        JsonOutput::from_command(&mut self.build_command(command_line))
    }

    /// Runs a command with `--json` and `LAZYPAGE_TOKEN`.
    pub fn run_with_token(&self, token: &str, command_line: &str) -> JsonOutput {
        JsonOutput::from_command(self.build_command(command_line).env("LAZYPAGE_TOKEN", token))
    }

    /// Runs a command that must succeed, and returns its JSON.
    #[track_caller]
    pub fn run_ok(&self, command_line: &str) -> Value {
        self.run(command_line).expect_success()
    }

    /// Runs a command that must succeed, without `--json`, and returns its standard output.
    #[track_caller]
    pub fn run_raw(&self, command_line: &str) -> Vec<u8> {
        let output = self.build_command(command_line).output().unwrap();
        assert!(
            output.status.success(),
            "{command_line}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        output.stdout
    }

    /// Runs `sql` on `volume` through the replica directory `replica`, with extra `flags`.
    pub fn run_sql(&self, volume: &str, replica: &str, flags: &str, sql: &str) -> JsonOutput {
        let command_line = format!("sql {volume} --replica {replica} {flags}");
        JsonOutput::from_command(self.build_command(&command_line).arg(sql))
    }

    /// Builds a database with `sql`, imports it as `volume`, and returns the file's path.
    #[track_caller]
    pub fn import_sql(&self, volume: &str, sql: &str) -> PathBuf {
        let path = self.get_path(&format!("{volume}.db"));
        Connection::open(&path).unwrap().execute_batch(sql).unwrap();
        assert_eq!(self.run_ok(&format!("import {volume}.db {volume}"))["lsn"], 1);
        path
    }

    /// Exports `volume`, checks its integrity, and compares its schema and rows with `expected`.
    #[track_caller]
    pub fn assert_content_equals(&self, volume: &str, expected: &Connection) {
        self.run_ok(&format!("export {volume} exported.db"));
        let exported = Connection::open(self.get_path("exported.db")).unwrap();
        assert_eq!(
            query_rows(&exported, "PRAGMA integrity_check"),
            [[SqlValue::Text("ok".into())]]
        );
        assert!(dump_database(&exported) == dump_database(expected), "{volume} has other content");
    }

    /// Writes a page filled with `byte`, and returns its file name.
    pub fn write_page_file(&self, byte: u8) -> String {
        let name = format!("page-{byte}");
        fs::write(self.get_path(&name), [byte; PAGE_SIZE]).unwrap();
        name
    }

    /// Commits pages, each given as its index and the byte that fills it.
    pub fn commit_pages(&self, volume: &str, flags: &str, pages: &[(u32, u8)]) -> JsonOutput {
        let format_page =
            |&(index, byte): &(u32, u8)| format!(" {index}={}", self.write_page_file(byte));
        self.run(&format!(
            "page commit {volume} {flags}{}",
            pages.iter().map(format_page).collect::<String>()
        ))
    }

    /// Reads a page with `page read ARGUMENTS`, and returns the one byte that fills it.
    #[track_caller]
    pub fn read_page_byte(&self, arguments: &str) -> u8 {
        let page = self.run_raw(&format!("page read {arguments}"));
        assert!(page == [page[0]; PAGE_SIZE], "page {arguments} is not filled with one byte");
        page[0]
    }
}

/// The result of a command that ran with `--json`.
#[derive(Debug)]
pub struct JsonOutput {
    pub exit_code: i32,
    pub json: Value,
    pub command: String,
}

impl JsonOutput {
    pub fn from_command(command: &mut Command) -> Self {
        let Output { status, stdout, stderr } = command.arg("--json").output().unwrap();
        let command = format!("{:.300}", format!("{:?}", command.get_args().collect::<Vec<_>>()));
        let json = serde_json::from_slice(&stdout).unwrap_or_else(|error| {
            panic!("{command}: {status}, {error}\n{}", String::from_utf8_lossy(&stderr))
        });
        Self { exit_code: status.code().unwrap(), json, command }
    }

    #[track_caller]
    pub fn expect_success(self) -> Value {
        assert_eq!(self.exit_code, 0, "{}: {}", self.command, self.json);
        self.json
    }

    #[track_caller]
    pub fn expect_error(self, exit_code: i32, kind: &str) -> Value {
        let actual = (self.exit_code, self.json["error"].as_str());
        assert_eq!(actual, (exit_code, Some(kind)), "{}: {}", self.command, self.json);
        assert!(self.json["message"].is_string());
        self.json
    }
}

/// Returns the status code and the whole response.
pub fn send_get_request_to(address: SocketAddr, path: &str) -> (u16, String) {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    (response.split(' ').nth(1).unwrap().parse().unwrap(), response)
}

pub fn query_rows(connection: &Connection, sql: &str) -> Vec<Vec<SqlValue>> {
    let mut statement = connection.prepare(sql).unwrap();
    let column_count = statement.column_count();
    let rows =
        statement.query_map([], |row| (0..column_count).map(|index| row.get(index)).collect());
    rows.unwrap().map(Result::unwrap).collect()
}

/// Returns the schema, then the rows of each table.
pub fn dump_database(connection: &Connection) -> Vec<Vec<SqlValue>> {
    let mut rows =
        query_rows(connection, "SELECT type, name, sql FROM sqlite_schema ORDER BY name");
    let table_sql = "SELECT printf('SELECT * FROM \"%w\"', name) FROM sqlite_schema \
        WHERE type = 'table' ORDER BY name";
    for row in query_rows(connection, table_sql) {
        let SqlValue::Text(sql) = &row[0] else { unreachable!("printf returns text") };
        rows.extend(query_rows(connection, sql));
    }
    rows
}

/// Polls until `condition` holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Copies a directory tree, as a backup would. `destination` must not exist.
pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = destination.join(entry.file_name());
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

/// Returns SQL that creates the table `job` with `row_count` rows of about 300 bytes, and an index.
pub fn build_jobs_sql(row_count: u32) -> String {
    format!(
        "CREATE TABLE job (id INTEGER PRIMARY KEY, technician INTEGER, counter INTEGER, note TEXT);
        CREATE INDEX job_by_technician ON job (technician);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
        INSERT INTO job SELECT n, n / 8, 0, hex(randomblob(140)) FROM series;"
    )
}
