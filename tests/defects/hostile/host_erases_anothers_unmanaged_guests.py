"""A host runs a guest that the ledger does not manage, so it is not safe to switch off. A host of another rack, which
has been taken over, asks it for its boot id, registers with that, and gives the victim's name as a former one.
With `control` it names no former name.
"""

# Breaks: E1

import tomllib

from common import ask, lab_up
from gangway_lab import tables
from harness import execute, scenario, vms, wait_for
from hostile import judge
from ops import WITH_TRIGGER, last_line
from peer import Peer, message_types

OLD, VICTIM, HOSTILE = "r01-h01", "r01-n01", "r02-h02"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2))) as lab:
        # A renamed host's guest is unmanaged.
        file, folder = lab.layout.host(OLD).config, lab.layout.certificates
        config = tomllib.loads(file.read_text())
        lab.command("strike", "kill", OLD)
        execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "r01", VICTIM)
        config["name"] = VICTIM
        config["tls"] |= {"certificate": f"{folder}/{VICTIM}.pem", "key": f"{folder}/{VICTIM}.key"}
        file.write_text(tables.dumps(config))
        lab.command("undo", "kill")
        listed = lambda: [
            g
            for h in ask(lab, "host", "list")
            if h["name"] == VICTIM
            for g in h["unmanaged_guests"]
        ]
        wait_for(listed)
        before = last_line(lab, "drain", VICTIM)
        print("before:", before)
        assert before[0] == 3

        lab.command("strike", "kill", HOSTILE)
        boot_id = Peer(lab, HOSTILE, OLD).call("CheckIn", "Registration")[0].host.boot_id
        ledger = Peer(lab, HOSTILE, "control-1")
        own = ledger.call("CheckIn", "Registration")[0].host
        revision = ledger.call("RegisterHost", "Registration", host=own, revision=1)[0].revision
        own.boot_id = boot_id
        request = message_types()["RegisterHost"](host=own, revision=revision)
        if WITH_TRIGGER:  # field 500, in which a host once named its former names here too
            request.MergeFromString(b"\xa2\x1f" + bytes([len(VICTIM)]) + VICTIM.encode())
        ledger.send("RegisterHost", request.SerializeToString(), b"", 1000)
        while (reply := ledger.listen()[0]).call != 1000:
            pass
        assert not reply.error_kind, reply.error
        assert message_types()["Registration"].FromString(reply.body).host.boot_id == boot_id
        ledger.call("ListAssignments", "HostAssignments", former_names=[VICTIM] * WITH_TRIGGER)
        status, line = last_line(lab, "drain", VICTIM)
        return status == 0, f"the victim lists {listed()}; its drain exits with {status}: {line}"


judge(case)
