# A domain that has a snapshot is never restarted on another host
Cause: down. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A host lost power. Its domain had one forgotten `virsh snapshot-create-as`, and stayed down, even after `gangway vm reboot`. So did one with `cache='unsafe'`.
**What caused it.** Each obstacle to a move also counted against a restart.
**The fix.** A host marks these two as obstacles to moves alone, unless the domain has another as well. A domain with `cache='unsafe'` is restarted like any other: the writes that its host had cached are lost wherever it starts.
One with snapshots waits for its host, which alone has libvirt's records of them, and `gangway vm list` says that `gangway vm reboot` starts it elsewhere. The host that returns copies those records beside its copy of the definition, and only then undefines the domain.
**What it costs.** Two fields in a domain's record. After such a reboot, the snapshots must be redefined by hand. A record that an earlier release wrote lacks the mark, so that domain waits as before.
**The test.** `tests/defects/down/domain_with_a_snapshot_is_never_restarted.py`; `tests/unit/guest/libvirt_description_test.cc`
**Later.** `domain_with_a_snapshot_is_never_restarted.py` was deleted with the feature that it tested.
