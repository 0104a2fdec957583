# A moved definition leaves its writable firmware behind
Cause: boot. State: fixed.

**Found by.** An independent review of what follows a domain.
**How it showed.** A shut-off domain had its UEFI variables in a `<loader readonly="no">` on its own host. The destination had an older file at that path, which it allowed. The drain exited with 0, and the domain booted without its variables.
**What caused it.** `belongings_of()` does not list a writable loader. Its only needs are that the file exists, and may be read.
**The fix.** `variables_file_of()` takes a writable loader for the file of the variables, so every rule about that file holds for it. A suspended domain had left its variables behind too: `writable_loader_stays_behind_a_suspended_domain.py`.
**The test.** `tests/defects/belongings/definition_leaves_its_writable_firmware_behind.py`
