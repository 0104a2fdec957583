# Two domains of the lab share one macvtap, and the KVM campaign hangs
Cause: chance. State: fixed.

**Found by.** A developer, while running the KVM campaign.
**How it showed.** The case `6.12-macvtap-vsock` printed nothing and never came to its first drain. Both domains ran, but the macvtap of the second had sent no frame, and the lab's call to that guest waited: 120 s of the emulated host's clock are 20 minutes.
**What caused it.** The lab, and not Gangway. A macvtap's file is named after its index, and the lab's hosts share one `/dev`. The first macvtap of each host had the index 4, so both QEMUs opened `/dev/tap4`. The test gave each host indexes of its own, but only after the domains had started. That is enough for one domain, and the case's only earlier result has two moves.
**The fix.** The lab gives each host its indexes when it makes that host's network.
**The test.** `tests/kvm/campaign RESULTS --case 6.12-macvtap-vsock`
