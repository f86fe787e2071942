"""Input: a Rust client submits a debit, which the server refuses, and then a credit with
`requires_earlier_writes`. The refusal arrives before the credit is submitted, or (control) after it.
The application has not read the refusal, and the refused debit is in the outbox in both cases.
Expected: the credit is blocked (W14; rust-client.md: "Blocks the write if any earlier one in the outbox
is refused").
bb9feb3: if the refusal arrives first, the credit commits without the debit, in every mode.
Requires cargo. The first build takes about 80 s.
"""

from support import Cluster, check_result, exit_with_status
from support.rust_program import build_rust_program, run_program

SOURCE = """
fn main() -> Result<()> {
    let replica = connect_client().open_replica(&get_argument(1), get_argument(2))?;
    let mode = match &*get_argument(3) {
        "strict" => WriteMode::Strict,
        "checked" => WriteMode::Checked,
        _ => WriteMode::Script,
    };
    replica.query("SELECT * FROM account", &[])?;
    let debit = "UPDATE account SET balance = balance - 50 WHERE id = 1 AND balance >= 50";
    let debit = parse_script(debit, &[]);
    let credit = parse_script("UPDATE account SET balance = balance + 50 WHERE id = 2", &[]);
    let debit_options = WriteOptions::default().with_mode(WriteMode::Script);
    let options = WriteOptions { requires_earlier_writes: true, ..WriteOptions::default() };
    if get_argument(4) == "before" {
        let _pending_debit = replica.submit_script(&debit, &debit_options)?;
        while replica.get_status().queued_write_count > 0 {
            std::thread::sleep(Duration::from_millis(10));
        }
        let _pending_credit = replica.submit_script(&credit, &options.with_mode(mode));
    } else {
        let _pending_debit = replica.queue_script(&debit, &debit_options)?;
        let _pending_credit = replica.submit_script(&credit, &options.with_mode(mode));
    }
    println!("{:?}", Vec::from_iter(replica.sync()?.refused.iter().map(|write| write.state)));
    Ok(())
}
"""
program, cluster = build_rust_program("requires_earlier_writes", SOURCE), Cluster()
for mode, arrival in (
    ("script", "after"),
    ("script", "before"),
    ("checked", "before"),
    ("strict", "before"),
):
    volume = cluster.create_volume(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, balance); INSERT INTO account VALUES (1, 10), (2, 0)"
    )
    states = run_program(program, volume, cluster.create_path(), mode, arrival)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM account")
    name = f"{'control: ' * (arrival == 'after')}{mode} credit, refusal {arrival} its submission"
    check_result(name, rows == [(1, 10), (2, 0)], f"rows {rows}, outbox {states}")
exit_with_status()
