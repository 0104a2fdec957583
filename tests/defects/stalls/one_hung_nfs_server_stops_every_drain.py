"""A second NFS server hangs. One domain on B has a CD image there. `gangway doctor` asks every
host about that file, and the question never returns. From then on no host answers any such
question, so a domain that has nothing on that server cannot be moved.
"""

# Open: expected to fail until this defect is fixed.

import time

from machines import A, B, CONTROL, each, run, say

OTHER = "10.9.0.2"


def case(fleet, name="app", unlucky="old"):
    fleet.sh(
        CONTROL,
        f"""ip address add {OTHER}/24 dev $(ls /sys/class/net | grep ^e); mkdir -p /srv/iso; mount -t tmpfs iso /srv/iso; truncate -s 1M /srv/iso/tools.iso
        exportfs -o rw,no_root_squash,fsid=7 10.9.0.0/24:/srv/iso""",
    )
    each(
        lambda host: fleet.sh(
            host, f"mkdir -p /srv/iso; mount -o vers=3,nolock,proto=tcp {OTHER}:/srv/iso /srv/iso"
        ),
        (A, B),
    )
    cd = "<disk type='file' device='cdrom'><source file='/srv/iso/tools.iso'/><target dev='hdc'/><readonly/></disk>"
    each(lambda words: fleet.start(*words[:2], more=words[2]), [(A, name, ""), (B, unlucky, cd)])
    fleet.sh(
        CONTROL,
        f"nft 'add table ip hang; add chain ip hang in {{ type filter hook input priority 0; }}; add rule ip hang in ip daddr {OTHER} drop'",
    )
    try:
        time.sleep(65)  # the clients forget what they have cached
        status, said = fleet.run(CONTROL, "gangway drain r01 --dry-run --max-pause 20s")
        say(
            "control, a dry run while the server hangs: status",
            status,
            "\n" + "\n".join(said.splitlines()[:2])[:200],
        )
        status, said = fleet.run(CONTROL, "gangway doctor --max-pause 20s")
        say("doctor: status", status, "\n" + said)
        time.sleep(10)
        status, said = fleet.run(
            CONTROL, "gangway drain r01 --max-pause 20s | tail -n 5; exit ${PIPESTATUS[0]}"
        )
        say("drain: status", status, "\n" + said)
        say("both guests still write:", bool(fleet.writes(name) and fleet.writes(unlucky)))
        moved = fleet.listed(name)[0] == B
    finally:
        fleet.run(CONTROL, "nft delete table ip hang")
    return (
        not moved,
        f"the domain that does not use the hung server was {'moved' if moved else 'not moved'}",
    )


if __name__ == "__main__":
    run(case)
