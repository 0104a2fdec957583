# A host that boots its unpublished definition ends the mark too soon
Cause: boot. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A disk was pivoted on a host that was cut off, and the host lost power. It returned, started the domain, and lost power again. Another host booted the old file.
**What caused it.** The start removed the mark, and the store heard of the change only later, or if the start failed.
**The fix.** The host marks the record as outdated before it starts a definition that it has not published. That costs one more write to the store, and the domain cannot move or be restarted elsewhere until it has been published.
**The test.** `tests/defects/boot/own_boot_ends_the_mark_too_soon.py`
**Later.** `own_boot_ends_the_mark_too_soon.py` was deleted with the feature that it tested.
