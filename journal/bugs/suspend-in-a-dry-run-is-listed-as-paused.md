# A `virsh suspend` during a dry run is listed as `paused`
Cause: answers. State: fixed.

**Found by.** A trial of dry runs beside other commands.
**How it showed.** The suspend held, but `vm list` said `paused`, and not `suspended`.
**What caused it.** libvirt gives each suspend in a migration job the reason `migration`, and a dry run opens such a job for some milliseconds.
**The fix.** None. libvirt changes that reason only if the guest runs. Without the job, the dry run misses libvirt's own refusals. To call each such domain suspended would hide one that a failed migration has left paused.
**The fix.** A domain with that reason, no job and no move file is suspended, unless QEMU says that a migration has saved it.
**The test.** `tests/defects/answers/suspend_in_a_dry_run_is_listed_as_paused.py`
