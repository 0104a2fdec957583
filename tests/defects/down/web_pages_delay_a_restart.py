"""A rack of 32 hosts has been drained and switched off. The power probe is right, and takes 3 s, as IPMI may.
Three viewers have the web page open for 90 s. Then a host of another rack loses power: its guest must be
restarted soon, and `gangway drains list` must answer. With `control` nobody has the page open.
"""

# Slow: it takes 3 minutes.

# Breaks: C4 F12 I1

import contextlib
import http.client
import ssl
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from common import attempt, lab_up
from harness import scenario, vms
from ops import WITH_TRIGGER, all_live, judge, within

HOSTS, PROBE_SECONDS, PAGES, OPEN_FOR, LIMIT = 32, 3, 3, 90, 60


def keep_fresh(lab, is_over, answers):
    """As page.js: it gives a request up after 10 s, and asks again after at most 5 s."""
    config = tomllib.loads(lab.layout.client_config.read_text())
    context = ssl.create_default_context(cafile=config["tls"]["authority"])
    context.check_hostname = False
    context.load_cert_chain(lab.folder / "viewer.pem", lab.folder / "viewer.key")
    addresses = config["api"]
    while not is_over.is_set():
        began, status = time.monotonic(), None
        link = http.client.HTTPSConnection(addresses[0], context=context, timeout=10)
        with contextlib.closing(link), contextlib.suppress(OSError):
            link.request("GET", "/v1/drains")
            status = link.getresponse().status
        if status == 307:
            addresses.append(addresses.pop(0))
            continue
        answers.append(status)
        is_over.wait(min(5, max(1, 10 * (time.monotonic() - began))))


def case():
    document = scenario(vms(count=1, rack="r02"), hosts=(HOSTS, 2))
    document["racks"][0]["libvirt"] = True
    with lab_up(document | {"libvirt": {"user": "root"}}) as lab:
        lab.gangway("certs", "issue", lab.layout.certificates, "--role", "viewer", "wall")
        for end in ("pem", "key"):
            (lab.layout.certificates / f"wall.{end}").rename(lab.folder / f"viewer.{end}")
        all_live(lab)
        lab.gangway("drain", "r01")
        lab.command("strike", "power-loss", "r01")
        first, _, rest = lab.layout.power_probe.read_text().partition("\n")
        lab.set_probe(f"{first}\nsleep {PROBE_SECONDS}\n{rest}")
        is_over, answers = threading.Event(), []
        with ThreadPoolExecutor() as pool:
            try:
                pages = [
                    pool.submit(keep_fresh, lab, is_over, answers)
                    for _ in range(PAGES if WITH_TRIGGER else 0)
                ]
                time.sleep(OPEN_FOR)  # the load itself; no order depends on it
                ((name, guest),) = lab.vms().items()
                lab.command("strike", "power-loss", guest["host"])
                began = time.monotonic()

                def is_back():
                    now = lab.vms()[name]
                    return now["state"] == "running" and now["host"] != guest["host"]

                def listing():
                    time.sleep(5)
                    status, said = attempt(lab, "drains", "list")
                    return status, round(time.monotonic() - began - 5), said[-330:]

                listed = pool.submit(listing)
                back = within(400, is_back)
                down = time.monotonic() - began
                print("drains list (status, seconds, words):", listed.result())
            finally:
                is_over.set()
        [page.result() for page in pages]
        print(f"the pages got {answers.count(200)} answers to {len(answers)} requests")
        return (
            down > LIMIT,
            f"the guest was {'back after' if back else 'still down after'} {down:.0f} s",
        )


judge(case)
