"""Tells a refusal of Neutron's or Cinder's from a failure that may pass.

The repair is repeated until it succeeds, and no host of its migration is safe until then. So it must
not repeat a request that can never succeed.
"""

import contextlib
import logging
from collections.abc import Iterator
from http import HTTPStatus

_LASTING = HTTPStatus.BAD_REQUEST, HTTPStatus.NOT_FOUND

_log = logging.getLogger(__name__)


@contextlib.contextmanager
def skipped_if_refused(what: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        # Neutron's client has the first name. Cinder's and Nova have the second.
        if getattr(error, "status_code", getattr(error, "code", None)) not in _LASTING:
            raise
        _log.error("The repair skips %s, which may need an administrator: %s", what, error)
