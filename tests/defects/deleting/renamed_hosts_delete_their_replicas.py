"""The hosts of a rack get new names, as when the rack is renumbered. Each daemon deletes its vault at
once, since the store has its replicas under the old name. Giving the names back, as the log
advises, brings no image back, and the guest is `failed` after the next loss of power.
With `control` the daemons are restarted under their old names.
"""

# Breaks: A7, B4, D4

import tomllib
from pathlib import Path

from common import ask, lab_up
from gangway_lab import tables
from harness import execute, scenario, vms, wait_for
from ops import B, B2, WITH_TRIGGER, judge, last_line, tail, within

GUEST = "web-0001"
NEW = ["r02-n01", "r02-n02"]


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)), "--witness") as lab:
        lab.drain("r01")
        assert sorted(lab.vms()[GUEST]["image_hosts"]) == [B, B2]
        export = lambda: last_line(lab, "vm", "export-image", GUEST, lab.folder / "image")
        assert export()[0] == 0
        logs = lambda: [
            len(list(Path(lab.hosts()[h]["data_dir"]).glob("vault/*.log"))) for h in (B, B2)
        ]
        originals = {host: lab.layout.host(host).config.read_text() for host in (B, B2)}

        def restart_as(names):
            lab.command("strike", "kill", B), lab.command("strike", "kill", B2)
            # While a holder still counts as live, its image would be given to the new names.
            wait_for(
                lambda: not any(h["live"] for h in ask(lab, "host", "list") if h["rack"] == "r02")
            )
            for host, name in zip((B, B2), names):
                config, folder = tomllib.loads(originals[host]), lab.layout.certificates
                if name != host:
                    execute(
                        "gangway", "certs", "issue", folder, "--role", "host", "--rack", "r02", name
                    )
                    config["name"] = name
                    config["tls"] |= {
                        "certificate": f"{folder}/{name}.pem",
                        "key": f"{folder}/{name}.key",
                    }
                lab.layout.host(host).config.write_text(tables.dumps(config))
            lab.command("undo", "kill")
            wait_for(
                lambda: set(names) <= {h["name"] for h in ask(lab, "host", "list") if h["live"]}
            )

        print("logs in the two vaults:", logs())
        restart_as(NEW if WITH_TRIGGER else [B, B2])
        within(15, lambda: logs() == [0, 0])
        print("logs after the restart:", logs())
        owner = lab.vms()[GUEST]["host"]
        tail(lab.layout.host(owner).log, 1, "that name back")
        restart_as([B, B2])
        within(15, lambda: export()[0] == 0)
        exported = export()
        print("with the old names:", exported)
        lab.command("strike", "power-loss", owner)
        lab.command("undo", "power-loss")
        restored = lambda: any(e["kind"] == "restored" for e in ask(lab, "events"))
        within(
            60,
            lambda: lab.vms()[GUEST]["state"] == "failed"
            or restored()
            and lab.vms()[GUEST]["state"] == "running",
        )
        vm = lab.vms()[GUEST]
        print("after a loss of power:", vm["state"], vm["last_error"])
        return (
            exported[0] != 0 or vm["state"] != "running",
            f"the export exits with {exported[0]}, and the guest is {vm['state']}",
        )


judge(case)
