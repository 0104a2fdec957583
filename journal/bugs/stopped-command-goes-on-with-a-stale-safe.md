# A roll's command that was stopped goes on with a stale "safe"
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands.
**How it showed.** The command was stopped, a domain was started on its rack with `virsh`, and the command went on.
**What caused it.** Gangway cannot know when a command acts, so it cannot check the rack just before that.
**Tried first.** We built a client that kills a shell which has been stopped. The script then passed, but the same command failed as before when it only waited, without the signal.
That client would also cut a firmware update short, so it was not kept. Killing a command when a domain appears would come too late, and would break each one that starts a domain itself.
**The fix.** libvirt's hook [refuses every start](../start-ban.md) in the rack while the command may be running, or a reboot is due.
**The test.** `test_no_domain_starts_in_a_rack_whose_command_may_be_running` in `tests/e2e/test_roll.py`
