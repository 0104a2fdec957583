"""OpenStack's privsep-helper, with ordinary locks around its log.

Zed's oslo.log makes those locks eventlet's, but the helper has real threads. When two of them log at
once, one may never wake, and the request that it serves hangs for good.
"""

from oslo_log import log
from oslo_privsep import daemon

log._fix_eventlet_logging = lambda: None
daemon.helper_main()
