"""A host has a subnet as its `address`, as in setup.md. It boots while its switch is still down, and
so gets its address late. gangwayd exits with 2, and its unit never restarts it. With `control` the
switch is up throughout. With `literal` host.toml has the host's own address.

The host has its address from DHCP. To save time, its boot waits 20 s for that, and not 120 s.
"""

# Slow: it boots whole machines.

import sys

import machines

from stock_hosts import IS_CONTROL, run
from machines import ADDRESS, B, CONTROL, need, say, soon

HOST, TAP = B, "tap21"
OWN = ADDRESS[HOST] if "literal" in sys.argv[1:] else "10.9.0.0/24"


def case(fleet):
    switch = lambda state: machines.host_shell(
        f"nsenter -n -t {fleet.pid('network')} ip link set {TAP} {state}"
    )
    console = lambda: (fleet.folder / f"{HOST}.console").read_text(errors="replace")
    fleet.sh(
        CONTROL,
        f"""cd /etc/systemd/network; test -e lan.network.d && exit; mkdir lan.network.d
        printf '[Network]\\nDHCPServer=yes\\n[DHCPServer]\\nPoolOffset=100\\nPoolSize=10\\nEmitRouter=no\\n[DHCPServerStaticLease]\\nMACAddress=52:54:00:00:00:21\\nAddress={ADDRESS[HOST]}\\n' >lan.network.d/dhcp.conf
        systemctl restart systemd-networkd""",
    )
    fleet.sh(
        HOST,
        f"""sed -i 's|^address = .*|address = "{OWN}:7420"|' /etc/gangway/host.toml; gangwayd --config /etc/gangway/host.toml --check
        printf '[Match]\\nName=e*\\n[Network]\\nDHCP=ipv4\\nLinkLocalAddressing=no\\n[DHCPv4]\\nClientIdentifier=mac\\n' >/etc/systemd/network/dhcp.network
        cd /etc/systemd/system; mkdir -p systemd-networkd-wait-online.service.d
        printf '[Service]\\nExecStart=\\nExecStart=/lib/systemd/systemd-networkd-wait-online --timeout=20\\n' >systemd-networkd-wait-online.service.d/short.conf
        printf '[Unit]\\nAfter=gangwayd.service\\n[Service]\\nExecStart=sh -c "sleep 15; echo BOOT-IS-OVER >/dev/console"\\n[Install]\\nWantedBy=multi-user.target\\n' >over.service
        ln -sf ../over.service multi-user.target.wants; sync""",
    )
    fleet.cut_power(HOST)
    boots = console().count("BOOT-IS-OVER")
    try:
        switch("up" if IS_CONTROL else "down")
        fleet.power_on(HOST)
        need(lambda: console().count("BOOT-IS-OVER") > boots, 400, "the boot")
    finally:
        switch("up")
    need(lambda: fleet.run(HOST, "true")[0] == 0, 200, "the host to get its address")
    say("the host has its address")
    listens = soon(lambda: ":7420" in fleet.run(HOST, "ss -Hltn")[1], 60, 3)
    say(
        fleet.sh(
            HOST, "systemctl show -p ActiveState -p ExecMainStatus -p NRestarts gangwayd"
        ).split()
    )
    print(fleet.log(HOST, 4))
    if listens:
        return False, "gangwayd runs"
    return (
        True,
        "a minute after the host got its address, gangwayd is still down, and systemd does not restart it",
    )


run(case)
