"""Input: `resolveConflict` gets a Map, a Promise, or a column whose value is undefined.
Expected (K315): InvalidArgument, and the conflict stays.
Fault: it acts as "mine", and overwrites the value of the other device.
"""

from support.browser import run_browser_case

run_browser_case(__file__)
