# `vm settle --disk` takes a QED or VMDK image for a raw one
Cause: boot. State: fixed.

**Found by.** An independent review, by reading.
**How it showed.** The command exited with 0, and the domain had the image as a raw disk.
**What caused it.** Any file without a qcow2 header was taken for raw.
**The fix.** A file that begins as another of QEMU's formats does, or that the definition has in another format, is refused unless the command says `raw:`.
**The test.** `tests/defects/settle/settle_takes_another_format_for_raw.py`
