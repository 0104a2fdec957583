"""Both holders of an image get new names, one after the other, so the image is given to those names.
Then both get their old names back at once. The image is on their disks, but cannot be read."""

# Open: the store cannot tell that two names are one host, and that host has no proof of it.
# Breaks: A7 D4

import tomllib

from common import ask, lab_up
from gangway_lab import tables
from harness import execute, scenario, vms, wait_for
from ops import B, B2, judge, last_line, within

GUEST = "web-0001"


def case():
    with lab_up(scenario(vms(count=1, memory="2MiB"), hosts=(1, 2)), "--witness") as lab:
        lab.drain("r01")
        holders = lambda: sorted(lab.vms()[GUEST]["image_hosts"])
        live = lambda: {h["name"] for h in ask(lab, "host", "list") if h["live"]}
        assert holders() == [B, B2]
        originals = {host: lab.layout.host(host).config.read_text() for host in (B, B2)}
        names = {B: "r02-n01", B2: "r02-n02"}
        for host in sorted(names, key=lambda host: host == lab.vms()[GUEST]["host"]):
            name, config = names[host], tomllib.loads(originals[host])
            folder = lab.layout.certificates
            execute("gangway", "certs", "issue", folder, "--role", "host", "--rack", "r02", name)
            config["name"] = name
            config["tls"] |= {"certificate": f"{folder}/{name}.pem", "key": f"{folder}/{name}.key"}
            lab.command("strike", "kill", host)
            lab.layout.host(host).config.write_text(tables.dumps(config))
            lab.command("undo", "kill")
            wait_for(lambda: name in live())
            within(20, lambda: host not in holders())
            print(f"once {host} is {name}:", holders())

        for host in names:
            lab.command("strike", "kill", host)
            lab.layout.host(host).config.write_text(originals[host])
        wait_for(lambda: not live() & set(names.values()))
        lab.command("undo", "kill")
        wait_for(lambda: live() >= set(names))
        export = lambda: last_line(lab, "vm", "export-image", GUEST, lab.folder / "image")
        within(10, lambda: export()[0] == 0)
        status, said = export()
        return status != 0, f"the image is on {holders()}; the export exits with {status}: {said}"


judge(case)
