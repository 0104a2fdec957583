# Where a daemon acts on a name that another party chose

Each call in the daemons that opens, renames, removes, changes an owner or signals was listed, and those whose name is not a constant or a setting were read.
The rule: a name in a directory that another user can write goes through `base/guarded_file.h`, and a process is signalled through a descriptor, after it has been identified.

| where | whose name | how it is safe |
|---|---|---|
| `storage/state_files`, `kept_state`, `checks/same_servers`, `variables_links` | a domain's variables, TPM state and Ceph settings | the guarded calls |
| `migration/variables` | the same | the guarded calls. Its write in place pins the file, and follows no link at all |
| `migration/incoming` | variables that an aborted arrival has made | **was a plain `unlink()`**; now `remove_guarded()` |
| `checks/left_state` | state that a namesake has left | a rename inside libvirt's own directories, into root's or a guarded one |
| `storage/tpm` | the same | it only syncs, and follows no last link |
| `storage/reach` | a directory on shared storage | it makes only `.gangway` and an empty file, with `O_NOFOLLOW` and `O_EXCL` |
| `storage/owners`, `owner_watch` | disks | it gives an open inode back to the owner that this inode had |
| `storage/qcow2` | a header's backing and data files | read only. **A name went on after a NUL** |
| `storage/content`, `identity`, `checks/foresight`, `stalled_disks`, `same_disks` | disks, or QEMU's descriptors of them | read only and without blocking. Only a size or a hash leaves the host |
| `migration/image_links` | disks | it links and renames only beside the image, and compares inodes |
| `qemu/run_state` | QEMU's monitor socket | `O_NOFOLLOW`, and then through the descriptor |
| `agent/nova/driver_socket` | a directory that Nova's user may own | **`chmod()` and `chown()` followed a link**; now neither does. No test |
| `connection/status`, `migration/autostart`, `inventory/definitions`, `checks/refusals` | a domain's name | root's directories, and a name with no `/` that is not `.` or `..` |
| move files, notes, spare marks, anchors, kept copies, Nova's claims, secrets | a UUID | root's directories |
| the vault, and emulated guests' directories | a drain's id, and numbers | the daemon's own directories; `is_name()` |
| `host/start_hook` | libvirtd's process | it holds the lock, and has that program's name. **It was signalled by number**; now by descriptor. No test |
| `migration/incoming`, `guest/process`, `qemu/throttle` | a guest's process | a descriptor, with its start time or its UUID |
| `base/command`, `etcd/supervisor/member` | their own children | by number, before they are reaped |

Disks are the exception to the rule. Their paths are followed as libvirt follows them, since Nova's and sites' own links to images belong to other users.
Whoever can replace a disk's path already has libvirt open any file at the domain's next start.
