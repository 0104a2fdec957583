"""The lab's one way of reporting errors, and the exit statuses that it shares with gangway."""

DRAINED = 0
ERROR = 1
BAD_INPUT = 2
INCOMPLETE = 3
VIOLATION = 4


class LabError(Exception):
    """Says what was being done, to what, and what the reader can do next."""

    status = ERROR


class BadInput(LabError):
    status = BAD_INPUT
