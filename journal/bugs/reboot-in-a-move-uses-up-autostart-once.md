# A reboot in a move uses up `autostart --once`
Cause: down. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** On libvirt 11.3, a source rebooted in the pause. Its domain had `autostart --once`, and stayed shut off. `vm list` had nothing about it, and no event said that its start had been refused.
**What caused it.** The hook refuses libvirt's one start. `as_winner()` makes up only for a lasting autostart, since `MoveFacts` does not know the other kind.
**The fix.** The source's move file notes that mark, and after a reboot it counts as an autostart that was missed.
**The test.** `tests/defects/boot/reboot_in_a_move_uses_up_autostart_once.py`
