# A rebooted destination takes its placeholder for a second copy, and advises to undefine the domain
Cause: answers. State: fixed.

**Found by.** An independent check of a record of clients' requests under load.
**How it showed.** A destination lost power as a domain with autostart began to arrive. After its boot an event advised `virsh undefine` there. The drain then moved the domain to that host, so the advice would have deleted its only definition.
**What caused it.** The [check of autostarts](../autostart-check.md) left out domains with a move file, but a placeholder is defined before that file is written.
**The fix.** It leaves out placeholders too.
**The test.** `tests/defects/answers/rebooted_destination_advises_to_undefine_an_arrival.py`
