"""Samples the kernel's counters of the uplinks, and the guests' counters of writes."""

import ctypes
import json
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

CLONE_NEWNET = 0x40000000
RTM_GETQDISC, DUMP_REQUEST, NLMSG_DONE, TCA_STATS = 38, 0x301, 3, 3
MIGRATION_CLASS = 0x10010  # 1:10, the default: everything but the tenants' traffic


def netlink_in(netns):
    def open_there():
        with open(f"/run/netns/{netns}") as handle:
            if ctypes.CDLL(None, use_errno=True).setns(handle.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), f"entering {netns}")
        return socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)

    with ThreadPoolExecutor(1) as thread:  # it stays in that namespace, so it is not used again
        return thread.submit(open_there).result()


def bytes_sent(netlink, device):
    """A queue's counter has the headers of every segment, which a device's own does not."""
    netlink.send(struct.pack("=IHHII20x", 36, RTM_GETQDISC, DUMP_REQUEST, 0, 0))
    sent = None
    while True:
        data, offset = netlink.recv(65536), 0
        while offset < len(data):
            length, kind = struct.unpack_from("=IH", data, offset)
            if kind <= NLMSG_DONE:
                if sent is None:
                    raise RuntimeError(f"device {device} has no queue for migration")
                return sent
            if struct.unpack_from("=i4xI", data, offset + 20) == (device, MIGRATION_CLASS):
                attribute = offset + 36
                while attribute < offset + length:
                    size, name = struct.unpack_from("=HH", data, attribute)
                    if name == TCA_STATS:
                        (sent,) = struct.unpack_from("=Q", data, attribute + 4)
                    attribute += (size + 3) & ~3
            offset += (length + 3) & ~3


def watch_uplinks(lab, stop):
    ends = []
    for uplink in lab.layout()["uplinks"]:
        rack, netns = uplink["rack"], uplink["netns"]
        show = ["ip", "-j", "-n", netns, "link", "show", uplink["device"]]
        (link,) = json.loads(subprocess.check_output(show))
        core = netns.removesuffix(rack) + "core"
        ends.append((f"{rack} out", netlink_in(netns), link["ifindex"]))
        ends.append((f"{rack} in", netlink_in(core), link["link_index"]))
    while not stop.wait(0.019):
        samples = []
        for name, netlink, device in ends:
            before = time.monotonic()
            sent = bytes_sent(netlink, device)
            samples.append([name, before, time.monotonic(), sent])
        lab.note("uplinks", *samples)
    for _, netlink, _ in ends:
        netlink.close()


def watch_writers(lab, stop):
    """Notes each change of the process that writes a guest's counter, whatever the logs say."""
    last = {}
    while not stop.wait(0.05):
        for path in (lab.folder / "guests").glob("*.counter"):
            counter = path.read_bytes()
            pid = int.from_bytes(counter[8:16], "little")
            if pid and last.get(path.stem) != pid:
                last[path.stem] = pid
                lab.note("writers", [path.stem, time.monotonic(), pid])
