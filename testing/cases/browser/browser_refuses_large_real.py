"""Input: a tab reads the REAL 1e19, and passes it as a parameter.
Expected (C23): it is bound as that REAL, as 1e20 is.
Fault: each number from 2^63 to 2^64 fails with InvalidArgument.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
