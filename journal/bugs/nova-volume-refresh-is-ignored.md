# nova-manage cannot disconnect a volume on its instance's own host
Cause: answers. State: fixed.

**Found by.** Reading Nova's callers of each step, for [nova-late-steps.md](../nova-late-steps.md). It was not run on a cloud.
**How it showed.** `nova-manage volume_attachment refresh` would succeed, and leave the old connection on the host.
**What caused it.** It sends `remove_volume_connection`, and the gate took each one that came to an instance's own host for a late rollback.
**The fix.** That message passes if it names no migration, and its instance is stopped on this host, as that command requires.
**The test.** `test_nova_manage_can_disconnect_a_volume_on_its_instances_host` in `tests/nova/step_cases.py`.
**What it cost.** Nothing.
