# K622: writes that wait for a migration take the memory that it needs

Status: fixed

## Found by
An independent test of the documented limits.

## Symptom
Beside uploads of photos, a reserved migration of 7 s took 69 to 99 s.

## Cause
The waiting writes held the volume's half of the request budget, so the holder's fetches got `Overloaded`.

## Fix
A volume's large requests other than writes always get an eighth of the budget. One request of an administrator with a ticket is exempt from the volume's half.

## Limits
A volume can now take five eighths. Writes that are charged at most 256 KiB have no limit for each volume, so thousands of waiting ones can still fill the budget.

## Tests
`sandbox/waiting_writes_take_memory_of_migration`, and `waiting_writes_leave_room_for_the_fetches_and_the_commit_of_a_migration`.
