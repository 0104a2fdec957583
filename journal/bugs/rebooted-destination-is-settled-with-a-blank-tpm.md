# A rebooted destination is settled with a blank TPM
Cause: boot. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** The site lost power in a domain's pause. The destination returned, and the store was restored. `vm settle` at the destination exited with 0, and the guest booted with a blank TPM.
**What caused it.** `require_state_of_arrival()` tells libvirt's blank state from the guest's only by a note in the run directory, which a reboot removes.
**The test.** `tests/defects/settle/rebooted_destination_is_settled_with_a_blank_tpm.py`
