"""Input: a `transaction` callback in a browser starts two inserts with `forEach` and awaits neither. The second
violates a constraint, after the callback has returned.
Expected (BR5): the transaction fails and commits nothing, since the callback cannot have handled the error.
0.4.0: it waits for both statements, commits the first and resolves. The control awaits `Promise.all`.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
