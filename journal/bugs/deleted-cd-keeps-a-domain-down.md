# A CD that is not in its definition keeps a domain down
Cause: down. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A domain had a CD that its definition lacked, and whose file had been deleted. After a loss of power no other host restarted it.
**What caused it.** A restart had to meet the needs of the running QEMU, although it boots the definition.
**The fix.** The needs of a read-only file that the definition does not name hold only for moves. A disk that the guest writes must still be within reach.
**The test.** `tests/defects/down/deleted_cd_keeps_a_domain_down.py`
**Later.** `deleted_cd_keeps_a_domain_down.py` was deleted with the feature that it tested.
