"""tls.revoked holds two lists, as while an authority is replaced. A control host's disk is full, and a
certificate is revoked in the FIRST list. etcd must refuse it. With `control` the disk has room.
"""

import json
import subprocess
from ops import Site, WITH_TRIGGER, execute, judge, tail, within


class Revoking(Site):
    def tls(self, name):
        return super().tls(name) | {"revoked": self.folder / "lists.pem"}


def header_of(site, name):
    answer = site.etcdctl(name, "get", "/x", "-w", "json")
    return json.loads(answer)["header"] if answer.startswith('{"header"') else None


def case():
    with Revoking() as site:
        name, other = "control-1", site.folder / "other"
        execute("gangway", "certs", "init", other)

        def publish():
            (site.folder / "draft").write_text(
                "".join((each / "revoked.pem").read_text() for each in (site.pki, other))
            )
            (site.folder / "draft").rename(site.folder / "lists.pem")

        publish()
        disk = site.folder / name
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
        try:
            site.start(name, [name])
            assert within(60, site.serves)
            execute(
                "gangway",
                "certs",
                "issue",
                site.pki,
                "--role",
                "control",
                f"former={site.ip[name]}",
            )
            site.ip["former"] = site.ip[name]
            admitted = (
                lambda: site.etcdctl("former", "--command-timeout=2s", "put", "/x", "y") == "OK"
            )
            assert within(60, admitted)
            site.etcdctl(name, "put", "/big", "x" * 100_000)  # leaves the database room to work in
            site.etcdctl(name, "del", "/big")
            found = within(60, lambda: header_of(site, name))
            site.etcdctl(name, "compact", "--physical", str(found["revision"]))
            assert all(within(60, admitted) for _ in range(11))
            if WITH_TRIGGER:
                subprocess.run(
                    ["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True
                )
            execute("gangway", "certs", "revoke", site.pki, "former")
            publish()
            refused = within(25, lambda: not admitted())
            print("a good certificate:", site.etcdctl(name, "put", "/x", "z"))
            tail(site.folder / f"{name}-store.log", 3)
            return not refused, "the revoked certificate " + (
                "is refused" if refused else "still writes after 25 s"
            )
        finally:
            site.stop(name)
            subprocess.run(["umount", "-l", disk])


judge(case)
