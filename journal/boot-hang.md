# A guest with two processors that never boots

On an idle machine, one lab of `domains.toml` in two to four had a guest that never booted. [Earlier work](testing-domains-in-moves.md#a-guest-that-never-boots) had seen a timer interrupt stuck in service, and had made the lab reset such a guest after 90 s.

## The cause

We booted twelve such guests again and again under libvirt 11.3 and Debian's QEMU 10.0.2, on a busy machine. One boot in 190 hung, with an empty console.
Both processors were idle. Processor 1 had vector 236, its timer, in service, with the serial port's interrupt waiting behind it. So the console was empty because its interrupt never came.
That processor's timer was still periodic, which Linux changes just after it has found the PCI devices. So the end of an interrupt had been lost no later than that.

Sizing a PCI device's addresses switches its memory off and on. Each time, QEMU builds a new table of the sections of memory, and numbers them afresh.
An emulated processor's TLB holds such a number for each device's page, and is emptied only a moment later. In this build `iotlb_to_section` looks the old number up in the new table: we
checked that in its machine code. So while processor 0 sizes a device, processor 1's write to its APIC can go to another device.

A guest of eight lines tested that. Processor 0 wrote a network card's command register in a loop, while processor 1 slept for a millisecond at a time. Each run had 40 s.

| QEMU | the writes | outcome |
|---|---|---|
| 10.0.2 | switch its memory off and on | hung in three of three runs, after about 400, 1,300 and 4,800 turns |
| 10.0.2 | leave it on | no hang in 32,850 turns |
| 7.2 | switch it off and on | QEMU crashed after 3,400 turns |

## The options

| | |
|---|---|
| reset a guest that hangs | it booted the one that we caught. But it costs 90 s, in which the other guests go on writing |
| one thread for all processors | changes the workload, and doubles the time to fill memory |
| another QEMU | the comparison should use Debian's |
| **boot with `maxcpus=1`, and start the others once the drivers are loaded** | no second processor runs while the map changes. The guest then works with all of them, as before |

The reset is gone. A test that plugs a device into a running guest with several processors can still meet the fault.

The wrong guess was `cpu_clear_ignne`, which races on processor 0's flags. This hang was on processor 1.
