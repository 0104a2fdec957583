# After a restore, a third host gets the autostart of an earlier move
Cause: boot. State: fixed.

**Found by.** An independent review of cordons and of "safe".
**How it showed.** A domain got autostart after the backup. The store was lost in its next move, and `vm settle` defined it on a third host without autostart.
**What caused it.** The source compared only its XML with the store's record.
**The fix.** It compares autostart and checkpoints too, and a difference refuses the third host.
**The test.** `tests/defects/settle/third_host_gets_an_earlier_moves_autostart.py`, for autostart only.
