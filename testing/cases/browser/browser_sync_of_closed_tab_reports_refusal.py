"""Input: another device takes the rowid of an offline `strict` insert. A second tab calls
`sync`, `listOutbox` or `listConflicts`, and is closed before the reply. The first tab then updates
its row by that rowid.
Expected (P7.4, as K316): the update is blocked, since no tab has received the refusal.
After the first tab has made that call itself, another update commits.
Fault: the update changes the row of the other device.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
