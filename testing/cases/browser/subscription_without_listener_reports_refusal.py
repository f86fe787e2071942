"""Input: another device takes the rowid of an offline `strict` insert, and a subscription without
`onSync` finds that insert refused. The application then updates the row by that rowid.
Expected (K316): the update is blocked, unless a listener has received the refusal.
Fault: the update changes the row of the other device.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
