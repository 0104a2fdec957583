# A host that no coordinator reaches keeps an isolated guest's staged pages
Cause: hostile. State: open.

**Found by.** A developer, in [the fix for hosts that are reached](staged-pages-stay-shared-after-isolation.md).
**How it showed.** A holder was stopped during the label, and went on while all control hosts were down. It erased nothing in 15 s.
**What caused it.** A host cannot know of a label that no message has brought to it.
**The fix.** None can make that time zero. A label can be set in libvirt while Gangway is down, and the pages were shared by right until then.
A lease would bound the time, if a host then hid all staged pages. But a pause of the control hosts would so make all of them cross twice, or stall their drain.
As it is, `vm label` and each round wait a few tries for each live holder, and a holder that returns is asked at once.
**The test.** `tests/defects/guards/unreached_host_keeps_an_isolated_guests_staged_pages.py`
