# A definition that was put back gives a blank TPM
Cause: boot. State: fixed.

**Found by.** A reading of the code.
**How it showed.** After an abort, `replace-definitions` put the destination's own definition back. `vm settle` there succeeded.
**What caused it.** A definition whose file was newer than the move, by two hosts' clocks, counted as the administrator's consent.
**The fix.** [One rule](../settled-state.md) looks at no definition and no clock.
**The test.** `tests/defects/settle/definition_that_was_put_back_gives_a_blank_tpm.py`
