"""Input: one offline `checked` transaction inserts a ticket into a sequential table, and a note for
the existing ticket 2. Meanwhile another device deletes ticket 2, which has the highest number.
Expected: a conflict, because the note's parent is deleted and its rowid reused (W10, P8.1).
bb9feb3: the write's own new ticket gets number 2, and the note commits under it.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('ticket');
    CREATE TABLE ticket(id INTEGER PRIMARY KEY, customer);
    CREATE TABLE note(ticket_id REFERENCES ticket, body);
    INSERT INTO ticket VALUES (1, 'Adams'), (2, 'Baker');"""
STATEMENTS = [
    "INSERT INTO ticket(customer) VALUES ('Clark')",
    "INSERT INTO note VALUES (2, 'for Baker')",
]
QUERY = "SELECT customer, body FROM note JOIN ticket ON id = ticket_id"
DELETE_SQL = "DELETE FROM ticket WHERE id = {}"

cluster = Cluster()
race = cluster.run_race(SETUP_SQL, ["; ".join(STATEMENTS)], QUERY, DELETE_SQL.format(1))
check_result("control: ticket 1 is deleted", race.committed_rows == [("Baker", "for Baker")], race)
race = cluster.run_race(SETUP_SQL, STATEMENTS, QUERY, DELETE_SQL.format(2))
check_result("control: two transactions", race.refusals and not race.committed_rows, race)
race = cluster.run_race(SETUP_SQL, ["; ".join(STATEMENTS)], QUERY, DELETE_SQL.format(2))
check_result("one transaction", race.refusals and not race.committed_rows, race)
exit_with_status()
