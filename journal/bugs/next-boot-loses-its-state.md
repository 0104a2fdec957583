# A move loses the TPM or the variables of a domain's next boot
Cause: boot. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** A domain that was moved in a rescue boot next had a blank TPM. A shared TPM's only state was deleted.
**What caused it.** Only the live XML was asked.
**The fix.** State that only the definition uses keeps the domain in place. The kept copy and the guard of a shared TPM read both XMLs.
**The test.** `tests/defects/belongings/rescue_boot_loses_the_tpm_and_variables.py`, `tests/defects/belongings/rescue_boot_deletes_a_shared_tpm.py`, `tests/defects/belongings/next_boots_variables_stay_behind.py`
