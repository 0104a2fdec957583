"""An administrator is revoked while exporting a guest's memory. New connections are refused, but the export
runs to its end. With `control` the export begins after the revocation.
"""

# Breaks: I5

import contextlib
import http.client

from common import lab_up
from harness import execute, scenario, vms
from https import Api, coordinator_address, issue
from ops import WITH_TRIGGER, judge, within

SIZE = 128 << 20


def case():
    guests = vms(count=1, memory="128MiB", zero=0.9, pools={})
    with lab_up(scenario(guests, hosts=(1, 2), host_memory="256MiB", cap="800Mbps")) as lab:
        lab.drain("r01")
        address = coordinator_address(lab)
        mallory, read = Api(lab, issue(lab, "admin", "mallory"), address), 0

        def begin():
            mallory.connection.request("GET", "/v1/vms/web-0001/image")
            return mallory.connection.getresponse()

        def is_refused():
            with contextlib.suppress(OSError):
                return Api(lab, "mallory", address).status("GET /v1/vms") == 403
            return True

        assert mallory.status("GET /v1/vms") == 200
        reply = begin() if WITH_TRIGGER else None
        execute("gangway", "certs", "revoke", lab.layout.certificates, "mallory")
        assert within(30, is_refused)
        with contextlib.suppress(OSError, http.client.HTTPException):
            reply = reply or begin()
            while piece := reply.read(1 << 20):
                read += len(piece)
        return read == SIZE, f"{read} of {SIZE} bytes were read after the revocation held"


judge(case)
