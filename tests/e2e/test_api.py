"""The HTTPS API: what docs/openapi.json says of it, its metrics, and whom it obeys."""

import contextlib
import json
import re
import socket
import ssl
import subprocess
from pathlib import Path

import jsonschema
import pytest
from harness import execute, scenario, vms, wait_for
from https import EXACT_OPENAPI, Api, api_addresses, coordinator_address, issue

ROOT = Path(__file__).parents[2]
OPENAPI = json.loads((ROOT / "docs/openapi.json").read_text())
ROUTES = [f"{verb.upper()} {path}" for path, verbs in OPENAPI["paths"].items() for verb in verbs]


def test_the_openapi_file_is_up_to_date():
    made = json.loads(subprocess.check_output(ROOT / "tools/openapi"))
    assert made == OPENAPI, "run: tools/openapi > docs/openapi.json"
    in_code = re.findall(
        r'"([A-Z]+ /\w[^"]*)"', "".join(map(Path.read_text, ROOT.glob("src/api/*.cc")))
    )
    assert sorted(in_code) == sorted(ROUTES)


def test_the_openapi_file_allows_further_fields_only_in_replies():
    def allows(message, value):
        schema = OPENAPI | message["content"]["application/json"]["schema"]
        return jsonschema.Draft202012Validator(schema).is_valid(value)

    group, put = {"name": "web", "new": 1}, OPENAPI["paths"]["/v1/groups/{name}"]["put"]
    assert allows(put["responses"]["200"], group)
    assert allows(OPENAPI["paths"]["/v1/groups"]["get"]["responses"]["200"], {"groups": [group]})
    assert allows(put["requestBody"], {"name": "web"}) and not allows(put["requestBody"], group)


def test_every_route_answers_as_the_openapi_file_says(lab):
    lab.up(scenario(vms(count=2)))
    api, untried = Api(lab), set(ROUTES)

    def call(route, body=None, query="", status=200, **places):
        verb, path = route.split()
        operation = OPENAPI["paths"][path][verb.lower()]
        reply = api.send(route.format(**places) + query, body)
        assert reply.status == status, f"{route}: {reply.body}"
        untried.discard(route)
        responses = operation["responses"] if status == 200 else OPENAPI["components"]["responses"]
        [(kind, content)] = responses["200" if status == 200 else "Failure"]["content"].items()
        assert reply.getheader("Content-Type").startswith(kind)
        if kind != "application/json":
            return reply.body
        jsonschema.validate(json.loads(reply.body), EXACT_OPENAPI | content["schema"])
        if body:
            jsonschema.validate(
                body, EXACT_OPENAPI | operation["requestBody"]["content"][kind]["schema"]
            )
        return json.loads(reply.body)

    call("GET /v1/vms", query="?group=", status=400)
    call("PUT /v1/groups/{name}", {"max_moving": 1}, name="web")
    group = call("PATCH /v1/groups/{name}", {"separate_hosts": True}, name="web")
    assert group == {"name": "web", "separate_hosts": True, "max_moving": 1}
    call("PUT /v1/racks/{rack}/cap", {"cap_bits_per_second": 50_000_000}, rack="r02")
    request = {"places": ["r01"], "max_pause_us": 60_000_000}
    assert len(call("POST /v1/plans", request)["moves"]) == 2
    assert len(call("POST /v1/checkups", {"places": ["r01"]})["hosts"]) == 5
    call("POST /v1/trials", {"hosts": ["r01-h01", "r02-h01"]}, status=409)
    assert len(call("POST /v1/staging-plans", {"places": ["r01"]})["moves"]) == 2
    staging = call("POST /v1/stagings", {"places": ["r01"]})["id"]
    wait_for(
        lambda: call("GET /v1/drains/{id}", query="?wait_ms=999", id=staging)["staged"]["ready"]
    )
    scrape = Api(lab, "lab", coordinator_address(lab)).send("GET /metrics").body
    subprocess.run(["promtool", "check", "metrics"], input=scrape, check=True)
    assert b'state="staged"} 2\n' in scrape and b"gangway_drain_" not in scrape  # or alerts fire
    drain = call("POST /v1/drains", request)["id"]
    wait_for(
        lambda: call("GET /v1/drains/{id}", query="?wait_ms=999", id=drain)["safe_to_switch_off"]
    )
    call("PATCH /v1/drains/{id}", {"action": "PAUSE"}, id=drain, status=409)
    call("POST /v1/drains/move-first", {"names": ["web-0001"]}, status=400)
    rolled = {"racks": ["r01"], "runner": "7"}
    assert call("POST /v1/roll-plans", rolled)["moves"] == 0
    roll = call("POST /v1/rolls", rolled)["id"]
    assert call("GET /v1/rolls/{id}", id=roll)["request"]["await_reboot"]
    call("POST /v1/rolls/{id}/advance", {"runner": "8"}, id=roll, status=409)
    wait_for(lambda: call("POST /v1/rolls/{id}/advance", {"runner": "7"}, id=roll)["run_now"])
    call("POST /v1/rolls/{id}/cancel", id=roll)
    assert call("GET /v1/rolls/{id}", id=roll)["state"] == "CANCELLED"
    for route in [route for route in ROUTES if route.startswith("GET") and "rolls/" not in route]:
        call(route, id=drain, name="web-0001", status=404 if route.endswith("/definition") else 200)
    call("POST /v1/vms/{name}/settle", {"host": "r02-h01"}, name="web-0001", status=404)
    for verb in ("settle-and-resume", "settle-and-discard"):
        call("POST /v1/vms/{name}/" + verb, {"host": "r02-h01"}, name="web-0001", status=404)
    assert call("POST /v1/vms/settle", {}) == {"hosts": {}, "refused": {}}
    call("GET /v1/drains/{id}/history", id="nope", status=404)
    call("POST /v1/cordons", {"places": ["r01"]}, status=400)
    call("POST /v1/cordons", {"places": ["r01"], "cordoned": False}, status=409)
    call("POST /v1/rolls/{id}/cancel", {"ended": True}, id=roll)
    call("POST /v1/cordons", {"places": ["r01"], "cordoned": False})
    store = {"store_id": call("GET /v1/status")["store_id"]}
    assert call("POST /v1/store/accept", store) == {"hosts": []}
    call("POST /v1/hosts/{host}/off", host="r09-h01", status=404)
    call("POST /v1/hosts/{host}/forget", host="r09-h01")
    call("POST /v1/vms", {"vms": [{"definition": {"name": "no/good"}}]}, status=400)
    call("POST /v1/vms/reboot", {"names": ["web-0001"]}, status=409)
    call("POST /v1/vms/forget", {"names": ["web-0001"]}, status=409)
    call("POST /v1/vms/label", {"name": "web-0001", "tenant": "t"}, status=400)
    for careless in ({"guests": []}, {"older_than_seconds": -1}):
        call("POST /v1/images/prune", careless, status=400)
    assert call("POST /v1/images/prune", {"guests": ["web-0002"]}) == {"images": 1}
    for _ in range(2):
        assert call("POST /v1/vms/delete", {"names": ["web-0001"]}) == {"vms": []}
    call("DELETE /v1/groups/{name}", name="web")
    assert not untried


def test_metrics_and_alerts(lab):
    lab.up(scenario(vms(count=2)))
    lab.drain("r01")
    viewer = issue(lab, "viewer", "prometheus")
    scrapes = [Api(lab, viewer, a).send("GET /metrics").body for a in api_addresses(lab)]
    for scrape in scrapes:
        subprocess.run(["promtool", "check", "metrics"], input=scrape, check=True)
    [cluster] = [scrape.decode() for scrape in scrapes if b"\ngangway_coordinator 1" in scrape]
    assert re.search(r'gangway_drain_guests{drain=".*",state="committed"} 2\n', cluster)

    for rules in (ROOT / "packaging/alerts.yml", ROOT / "lab/alerts.yml"):
        subprocess.run(["promtool", "check", "rules", rules], check=True)
        # Only an open move has that one: see test_controls.py.
        for metric in set(re.findall(r"gangway_\w+", rules.read_text())) - {
            "gangway_move_throttle_ratio"
        }:
            assert f"# TYPE {metric} " in cluster


def test_other_control_hosts_redirect_and_answer_for_their_health(lab):
    lab.up(scenario(vms(count=1)))
    other = Api(lab, "lab", min(set(api_addresses(lab)) - {coordinator_address(lab)}))
    leader = lab.hosts()[Api(lab).json("GET /v1/status")["coordinator"]]
    location = other.send("GET /v1/vms").getheader("Location")
    assert re.fullmatch(rf"https://{leader['address']}:\d+/v1/vms", location)
    assert other.status("GET /healthz") == other.status("GET /readyz") == 200


def test_only_administrators_change_anything_and_hosts_see_nothing(lab):
    lab.up(scenario(vms(count=2)))
    lab.drain("r01")
    address, viewer = coordinator_address(lab), issue(lab, "viewer", "vera")
    roll = Api(lab).json("POST /v1/rolls", {"racks": ["r01"], "runner": "7"})["id"]
    before = Api(lab).json("GET /v1/events")
    drain = Api(lab, viewer).json("GET /v1/drains")["drains"][0]["id"]
    for pattern in ROUTES:
        which = roll if "/rolls" in pattern else drain
        route = pattern.format(id=which, name="web-0001", rack="r01", host="r01-h01")
        may_see = route.startswith("GET") and not route.endswith(("/image", "/definition"))
        assert Api(lab, viewer).status(route) == (200 if may_see else 403), route
        for host in ("r01-h01", "control-1"):
            assert Api(lab, host, address).status(route) == 403, route
    assert Api(lab).json("GET /v1/events") == before


@pytest.mark.long
def test_other_sites_cannot_use_an_administrators_browser(lab):
    lab.up(scenario(vms(count=1)))
    route, body = "POST /v1/cordons", {"places": ["r01"], "cordoned": True}
    assert Api(lab).status(route, body, Origin="https://evil.example") == 403
    assert Api(lab).status(route, body, **{"Content-Type": "text/plain"}) == 400
    assert not any(rack["cordoned"] for rack in Api(lab).json("GET /v1/status")["racks"])


@pytest.mark.long
def test_bad_requests_and_idle_connections_do_not_shut_administrators_out(lab):
    lab.up(scenario(vms(count=1)))
    address, viewer = coordinator_address(lab), issue(lab, "viewer", "vera")
    api = Api(lab)
    for body in ("{", "[]", '{"places": 7}', '{"plcaes": []}', "[" * 100_000, b"\xff\x00"):
        assert api.status("POST /v1/drains", body) == 400
    assert api.status("GET /v1/events?limit=many") == api.status("GET /v1/events?x") == 400
    assert api.status("GET /v1/../../etc/passwd") == api.status("GET /v1/drains/nil") == 404
    assert Api(lab).status("POST /v1/vms", "", **{"Content-Length": str(1 << 30)}) == 400

    with contextlib.ExitStack() as held:
        host, port = address.split(":")
        for _ in range(200):
            held.enter_context(socket.create_connection((host, port)))
        with pytest.raises((ConnectionError, ssl.SSLError)):
            for _ in range(100):
                greedy = Api(lab, viewer, address)
                held.callback(greedy.connection.close)
                greedy.status("GET /healthz")
        assert len(lab.vms()) == 1


@pytest.mark.long
def test_a_guest_host_serves_its_own_metrics_and_logs_json(lab):
    file = lab.write(scenario(vms(count=1)))
    execute("gangway-lab", "up", file, "--dir", lab.layout.root, "--witness", "--loopback")
    port = json.loads(lab.layout.description.read_text())["ports"]["api"]
    address, files = f"{lab.hosts()['r01-h01']['address']}:{port}", lab.layout.host("r01-h01")
    config = files.config.read_text().replace("[log]\n", '[log]\nformat = "json"\n')
    files.config.write_text(f'metrics = "{address}"\n{config}')
    lab.command("strike", "kill", "r01-h01")
    lab.command("undo")
    lab.drain("r01")

    scrape = Api(lab, issue(lab, "viewer", "prometheus"), address).send("GET /metrics").body
    subprocess.run(["promtool", "check", "metrics"], input=scrape, check=True)
    assert b"gangway_private_memory_bytes" in scrape

    drain = Api(lab).json("GET /v1/drains")["drains"][0]["id"]
    move = Api(lab).json(f"GET /v1/drains/{drain}/report")["moves"][-1]
    ids = {"drain": drain, "move": f"{int(move['id']):016x}", "guest": "web-0001"}

    def entries():
        return [json.loads(line) for line in re.findall(r"^{.*\n", files.log.read_text(), re.M)]

    wait_for(lambda: any(ids.items() <= entry.items() for entry in entries()))
