"""This machine's share of its rack's uplink: what it exchanges with hosts outside the rack."""

import socket
import struct

from .. import linux
from ..uplinks import DIRECTIONS

_NETFILTER = 12
_GET_OBJECT = 10 << 8 | 19  # NFNL_SUBSYS_NFTABLES, NFT_MSG_GETOBJ
_TABLE, _NAME, _TYPE, _DATA = 1, 2, 3, 4
_ATTRIBUTES_AT = 20  # after nlmsghdr and nfgenmsg


def open_counters(plan, host):
    """Out and then in, from zero. An offloaded packet's headers are counted only once."""
    rack_of, own = plan.scenario.rack_of, plan.addresses[host]
    others = ", ".join(a for name, a in plan.addresses.items() if rack_of(name) != rack_of(host))
    table = "gangway_lab_" + own.replace(".", "_")
    rules = f"""
        add table ip {table}
        delete table ip {table}
        table ip {table} {{
            counter bytes_out {{}}
            counter bytes_in {{}}
            set others {{ type ipv4_addr; elements = {{ {others} }}; }}
            chain leaving {{
                type filter hook output priority 0
                ip saddr {own} ip daddr @others counter name bytes_out
            }}
            chain arriving {{
                type filter hook input priority 0
                ip daddr {own} ip saddr @others counter name bytes_in
            }}
        }}"""
    linux.tool("nft", "-f", "-", script=rules)
    return [_Counter(table, f"bytes_{direction}") for direction in DIRECTIONS]


def _attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


class _Counter:
    def __init__(self, table, name):
        self._socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETFILTER)
        body = struct.pack("BBH", socket.AF_INET, 0, 0)
        body += _attribute(_TABLE, f"{table}\0".encode()) + _attribute(_NAME, f"{name}\0".encode())
        body += _attribute(_TYPE, struct.pack(">I", 1))
        self._request = struct.pack("IHHII", 16 + len(body), _GET_OBJECT, 1, 0, 0) + body

    def read(self):
        self._socket.send(self._request)
        data = linux.netlink_attribute(self._socket.recv(4096), _ATTRIBUTES_AT, _DATA)
        return int.from_bytes(linux.netlink_attribute(data, 0, 1), "big")
