# An ordinary UEFI domain loses its variables on libvirt 9.0
Cause: boot. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** After `--move-definitions` or `vm settle` it booted with factory variables. An arrival could also take such a neighbour's file.
**What caused it.** With `<os firmware='efi'>`, libvirt 9.0 writes no `<nvram>`. Three places looked only for that element.
**The fix.** All of them ask `state_files_of()`, which knows the file that libvirt implies. See [belongings](../belongings.md).
**The test.** `tests/defects/belongings/move_definitions_loses_uefi_variables.py`, `tests/defects/belongings/settle_gives_factory_uefi_variables.py`, `tests/defects/belongings/arrival_takes_a_stopped_neighbours_uefi_variables.py`
