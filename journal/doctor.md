# The doctor and its trial

No hardware KVM has been available to this project, so a user must be able to prove a move on their own hosts, without risking a real guest.
[docs/doctor.md](../docs/doctor.md) says what the command does. This entry says why it is built so.

## Moving one guest

Until now every move belonged to a drain of whole hosts, and a drain cordons them. Three ways were considered; only the last was built.

| way | why not |
|---|---|
| Drain the host, with a list of guests to take | An open drain counts as a cordon in about twenty places: placement, recovery, the replicas of images, the store's majority. Each would need an exception, and a missed one would disturb other guests |
| A second, small driver of moves, beside the drain | It would prove code that no real drain runs |
| **A drain with no places**, and one guest, source and destination | All that concerns places has nothing to act on, so it needs no exception. The planner, the dispatcher, the ledger's check of an order and the engine are the usual ones |

A trial's drains are kept apart from the 20 finished drains whose reports are kept, and are never "the latest drain".
A rack's cap is the lowest of its open drains', so a trial could slow a real drain. It therefore gives way to one.

The coordinator drives the trial, and not the client, because a client can be killed. Three things remove the domain: the trial itself, any
coordinator that finds one with no trial running, and the domain's own firmware.

## The test domain

A kernel would be a download or a large file, and a boot sector needs a disk that the hosts share. So the domain runs only a ROM of our own, of under 700 bytes.

The engine's comparison of roots is the thing on trial, so it should not be the only judge. The ROM keeps its count of laps in a register, and from that knows what
every word of its data must be. `test_doctor.py` changes one word at the source, from outside. The engine carries that faithfully, and the trial still fails.

The first ROM returned from its timer's interrupt with `iret`, and hung under a KVM without hardware support, whose emulator lacks that instruction.
Its handler now never returns. Left alone, the ROM ended its machine after 641 s.

On the emulated KVM host, with domains of type `kvm`, the trial passed on Linux 6.12 with the short pause (8 to 37 pages read), and on Debian 12's 6.1 with a
full read, of which the examination had warned. Each was one run. So were a trial inside one rack, and one whose first host lost
power: that failed with the reason, and the domain was not restarted.

## The examination

"A drain would work" is decided by the dry run itself, once for each rack, so that no second set of rules can disagree with it.

To dial every pair of 1,280 hosts would be 1.6 million handshakes, nearly all across the core. Hosts dial all of their own rack, and a sample of the others.
A handshake precedes the connection that could be paced, so a host first takes a grant of 16 KiB for it. The test runs the doctor without
a break through a drain at the lowest cap, 2 Mbps, and the audit finds no second over the cap. That drain took several times as long.

The doctor's first run outside the lab found two true faults in the new check of the package: three containers with one host UUID, and a directory that Gangway could not know to be shared.

## Known gaps

- The doctor has been run on 12 hosts at most.
- It cannot tell that libvirtd was reloaded, so it asks for a restart after the hook is installed.
- The cure for a full read is chosen by the words of its reason.
- In the package's check, the source's libvirt gave a moved domain's disk back to root. The directory was a local one, and libvirt
  leaves owners alone only on file systems that it knows as shared. No real NFS has been tried.
