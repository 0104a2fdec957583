"""An ordinary tenant makes an empty server group whose max_server_per_host has 400 digits.
Nova accepts that. Another project's instance is then drained.

Control: the number is 2.
"""

# Slow: it starts a cloud of its own.

import json
import time

from nova_case import Command, gangway, launch, main, say
from nova_lab.api import Api, NOVA
from nova_lab.api import KEYSTONE


def new_tenant(site):
    """The API, as a new user with only the role `member` in a new project."""
    admin, name = Api(site), f"tenant-{time.time_ns()}"
    project = admin.create(KEYSTONE, "/projects", name=name, domain_id="default")["id"]
    user = admin.create(KEYSTONE, "/users", name=name, password=name, domain_id="default")["id"]
    role = admin.get(KEYSTONE, "/roles?name=member")["roles"][0]["id"]
    admin._call("PUT", KEYSTONE, f"/projects/{project}/users/{user}/roles/{role}", None)
    identity = {"methods": ["password"], "password": {"user": {"id": user, "password": name}}}
    body = json.dumps({"auth": {"identity": identity, "scope": {"project": {"id": project}}}})
    kind = {"Content-Type": "application/json"}
    tenant = Api(site)
    tenant._token = admin._exchange("POST", KEYSTONE, "/auth/tokens", body.encode(), kind)[0][
        "X-Subject-Token"
    ]
    return tenant


def case(site, has_trigger):
    server, tenant = launch(site, "r01-h01"), new_tenant(site)
    rules = {"max_server_per_host": "9" * 400 if has_trigger else "2"}
    group = {"name": "many", "policy": "anti-affinity", "rules": rules}
    made = tenant.post(NOVA, "/os-server-groups", {"server_group": group})["server_group"]
    try:
        say(*gangway(site, "doctor")[1].splitlines()[2:6])
        drain = Command(site, "drain", "r01-h01", "--max-pause", "5s")
        drain.end(250)
        if server.state()[2] == "r01-h01":
            return f"nothing moves: {[line.strip() for line in drain.text().splitlines() if 'stays' in line]}"
    finally:
        tenant.delete(NOVA, f"/os-server-groups/{made['id']}")


main(case)
