"""Input: an edit loads its form by a script that writes and ends with a query. Another device cancels the job, and the edit saves.
Expected (orms.md): `Conflict`, because the query that ends a script is a read of the edit.
Fault: the token comes from a second run of the query, and is accepted with other rows if the query has a word such as
`changes` or `date`, even as a column name. The save then overwrites the cancellation.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
