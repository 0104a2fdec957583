"""A planted domain's record says 32 MiB, and its XML 3 GiB. It is started on a host whose `memory`
is 1 GiB. Its guest could then make the kernel kill the neighbours. This one touches no memory.
"""

import time

from hostile import HostileHost, VICTIM, domain_xml, judge, libvirt_lab, local_file, new_uuid


def main():
    with libvirt_lab() as (lab, fleet):
        hostile, own, beside = HostileHost(lab), new_uuid(), "/var/lib/marker/here"
        local_file(lab, VICTIM, beside).touch()
        hostile.plant("large", own, domain_xml("large", own, mib=3072), beside)
        refusal = hostile.why_failed("large")
        time.sleep(2)
        copy = fleet.copy(VICTIM, "large")
        if not copy or copy.state != "running":
            return False, f"{VICTIM} did not run it: {refusal}"
        return (
            True,
            f"{VICTIM}, with 1024 MiB for guests, runs a domain of {fleet.domain(VICTIM, 'large').maxMemory() >> 10} MiB",
        )


judge(main)
