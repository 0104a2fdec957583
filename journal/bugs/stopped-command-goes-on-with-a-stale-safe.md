# A roll's command that was stopped goes on with a stale "safe"
Cause: safe. State: open.

**Found by.** An independent review of the maintenance commands.
**How it showed.** The command was stopped, a domain was started on its rack with `virsh`, and the command went on.
**What caused it.** Gangway cannot know when a command acts, so it cannot check the rack just before that.
**The fix.** None. We built a client that kills a shell which has been stopped. The script then passed, but the same command failed as before when it only waited, without the signal.
That client would also cut a firmware update short, so it was not kept. Killing a command when a domain appears would come too late, and would break each one that starts a domain itself.
One way has not been tried: libvirt's hook could refuse each start in a held rack. It would need to know of the hold while the daemon is down, and it would refuse autostart after the reboot too.
**The test.** `tests/defects/safe/stopped_command_goes_on_with_a_stale_safe.py`
