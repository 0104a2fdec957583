# The advised `vm settle` gives a guest old UEFI variables
Cause: boot. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** A destination with `replace-definitions` had a definition that `virsh migrate` had left. The source was lost in the pause. The command from `vm list` exited with 0, with no warning. The guest booted without its variables, and with its former size of memory.
**What caused it.** `settle_definition()` takes any definition on the keeper for one that the administrator has just made. So it neither calls `require_state()` nor uses the move's definition. `advice_to_settle()` drops its warning for the same reason.
**The fix.** `vm settle` refuses a host that cannot have run the domain last, for as long as that host has a TPM's state or variables of its own. The advice says so too. That host's definition is still used, since an administrator may have written it. `settled_domain_gets_an_old_tpm.py` shows the way on.
**The test.** `tests/defects/settle/advised_settle_gives_old_uefi_variables.py`
