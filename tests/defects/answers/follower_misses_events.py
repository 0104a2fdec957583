"""Six clients change six groups at once, while others follow `GET /v1/events?after=LAST`. No fault.
A follower must get every event. With `control` the same changes are made by one client.
"""

# Breaks: F8 F1

import http.client
import json
import ssl
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from common import lab_up
from harness import scenario
from ops import WITH_TRIGGER, judge


def client(lab):
    config = tomllib.loads(lab.layout.client_config.read_text())
    context = ssl.create_default_context(cafile=config["tls"]["authority"])
    context.check_hostname = False
    context.load_cert_chain(config["tls"]["certificate"], config["tls"]["key"])
    links = [http.client.HTTPSConnection(each, context=context) for each in config["api"]]

    def call(method, path, body=None):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            links[0].request(
                method, path, body and json.dumps(body), {"Content-Type": "application/json"}
            )
            reply = links[0].getresponse()
            text = reply.read()
            if reply.status == 200:
                return json.loads(text)
            links[0].close()  # or the server would, while it is idle
            links.append(links.pop(0))
        raise AssertionError(text)

    return call


def case():
    with lab_up(scenario()) as lab, ThreadPoolExecutor(10) as pool:

        def change(groups):
            call = client(lab)
            for n in range(1, 151):
                for group in groups:
                    call("PATCH", f"/v1/groups/{group}", {"max_moving": n})

        def follow():
            call, seen, is_over = client(lab), [0], False
            while not is_over:
                is_over = all(writer.done() for writer in writers)
                events = call("GET", f"/v1/events?after={seen[-1]}&limit=10000")["events"]
                seen += [event["sequence"] for event in events]
            return set(seen)

        writers = [pool.submit(change, each) for each in ("abcdef" if WITH_TRIGGER else ["abcdef"])]
        seen = [each.result() for each in [pool.submit(follow) for _ in range(3)]]
        [writer.result() for writer in writers]
        events = client(lab)("GET", "/v1/events?limit=10000")["events"]
        every = {event["sequence"] for event in events}
        missed = [len({n for n in every if n < max(each)} - each) for each in seen]
        return any(missed), f"of {len(every)} events, the three followers never got {missed}"


judge(case)
