"""A domain of CloudStack's is moved if its cloud has set `vm.metadata.product`.

The domain has the marks that CloudStack gives it. The control has the default product.
"""

from field_lab import CONTROL, SOURCE, run, wait_until_settled
from common import attempt
from domains import Fleet, xml
from harness import wait_for

NAME = "i-2-7-VM"
PRODUCT = "CloudStack KVM Hypervisor" if CONTROL else "Halvard Cloud"
MARKS = f"""
    <metadata><cloudstack:instance xmlns:cloudstack='http://cloudstack.apache.org/instance'>
      <cloudstack:internal_name>{NAME}</cloudstack:internal_name>
    </cloudstack:instance></metadata>
    <sysinfo type='smbios'><system>
      <entry name='manufacturer'>Apache Software Foundation</entry>
      <entry name='product'>{PRODUCT}</entry>
    </system></sysinfo>"""


def case(lab):
    fleet = Fleet(lab)
    definition = xml(NAME, more=MARKS).replace("</os>", "<smbios mode='sysinfo'/></os>")
    fleet.connection(SOURCE).createXML(definition)
    wait_for(lambda: NAME in lab.vms())
    status, said = attempt(lab, "drain", "r01", "--max-pause", "60s")
    print(said)
    wait_until_settled(lab)
    (host,) = fleet.copies(NAME)
    return host == SOURCE, f"CloudStack's domain is on {host}, and the drain exited with {status}"


run(case)
