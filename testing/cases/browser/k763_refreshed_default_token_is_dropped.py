"""Input: a tab's token expires, and `refreshToken` returns a valid one. Both come from `token create` with the same
flags. The second has the same `--device`, has `--renew`, or has neither. The outbox is empty until the next write.
Expected (BR3): the write commits with the new token. With neither flag, the token may be another user's. The write then
stays queued, a reload fails and names the remedies, and a token with the name in that error uploads it.
Fault: no command renews a token with a generated name, and the error advises another replica, which abandons the write.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
