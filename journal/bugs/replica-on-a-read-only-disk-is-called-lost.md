# A whole replica on a read-only disk is called lost
Cause: vault. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** The last replica was on a disk that had turned read-only. The guest became `failed`, whose remedy erases the image.
**What caused it.** Logs were opened only for writing, and every error counted as damage. A former holder that was switched off was also forgotten.
**The fix.** A log is opened for reading if need be. An error of the disk is not damage, so a restore tries again. No wanted host is forgotten until
`copies` others are whole, and no image is called lost while one of them is silent or has a failed disk. Such a guest now waits for that disk.
**The test.** `tests/defects/vault/whole_replica_on_a_read_only_disk_is_called_lost.py`,
`tests/unit/vault/log_test.cc::DoNotCallAFrameDamagedThatCannotBeReadNow`
