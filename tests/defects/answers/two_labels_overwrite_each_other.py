"""`vm label --group` has read the domain's labels, and its write is slow. `vm label --isolated` is made
meanwhile. If both succeed, the domain must have both. With `control` the write is not held up.
"""

# Breaks: B3 H8

import contextlib
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from relay import Relay
from small import A, attempt, run, soon


class SlowWrite(Relay):
    """Delays one call and lets the others pass, as a stalled thread of either daemon does."""

    is_here, may_go = threading.Event(), threading.Event()

    def copy(self, source, sink):
        def send_later(data):
            self.may_go.wait()
            sink.sendall(data)

        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b'group="db"' in data and not self.is_here.is_set():
                    threading.Thread(target=send_later, args=(data,), daemon=True).start()
                    self.is_here.set()
                else:
                    sink.sendall(data)


def case(lab, fleet):
    relay = SlowWrite(lab, A, None)
    domain = fleet.start(A, "web")
    fleet.wait_until_listed({"web": A})
    lab.gangway("vm", "label", "web", "--tenant", "acme")
    with ThreadPoolExecutor() as pool:
        group = pool.submit(attempt, lab, "vm", "label", "web", "--group", "db")
        assert relay.is_here.wait(60)
        if "control" in sys.argv:
            relay.may_go.set()
            group.result()
        isolated = pool.submit(attempt, lab, "vm", "label", "web", "--isolated")
        soon(isolated.done, 10)  # a right system may make it wait for the other
        relay.may_go.set()
        assert group.result()[0] == 0 and isolated.result()[0] == 0
    labels = [line.strip() for line in domain.XMLDesc().splitlines() if "gangway:guest" in line]
    listed = lab.vms()["web"]
    return not (listed["isolated"] and listed["group"]), f"both exited with 0, and it has {labels}"


run(case)
