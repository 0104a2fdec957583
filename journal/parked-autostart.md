# Autostart in a move

## The problem

Four wrong answers had one cause: libvirt's autostart was either on and dangerous, or off and deaf.

- The source kept it, so only the hook fenced it. With the hook removed and the daemon down, a reboot ran a second copy.
- The destination got it after the resume. Until then `virsh autostart --disable` succeeded, left no trace, and was undone.
- A lost source made up for its autostart when it returned, even if the domain had been defined on a third host.
- `virsh undefine` at the destination waited for the job, and removed the definition just before the commit.

## Options

| option | against |
|---|---|
| The source switches autostart off, and the winner on again | Built earlier ([move-file.md](move-file.md)). `--disable` is then lost during the whole move |
| Point the autostart link at nothing, and leave libvirtd's flag on | A libvirtd that restarts reads the flag as off, and `--disable` is lost again |
| **Point the link at the definition through a link in `/run`** | libvirt compares the files that the two paths lead to, so it shows "enable" until the next boot. The hook, which libvirtd also runs as it starts, makes the link in `/run` again. So autostart is visible exactly when the hook is there to refuse it |

libvirt sets no autostart during an incoming job. For the destination:

| option | against |
|---|---|
| Set it between Finish and the resume | It lengthens the pause, and a `--disable` in the pause is still lost |
| Make the link, and have libvirtd reload | A reload locks every domain of the host, in other guests' pauses too |
| Write the move file and the real definition before Prepare | A failed Prepare would leave a move file beside a copy that `virsh migrate` may have brought, and the loser's rule would end that |
| **Define a placeholder with autostart before Prepare** | One more definition, only for domains with autostart. It has no kernel, so it cannot start and needs no fence. The move's verdict makes the host remove it |

The settler no longer gives autostart, so its memory of having done so has gone too.

## A domain that was defined elsewhere

A returning host could ask the coordinator who else has the domain. But after a blackout it may be back before the third host is. So the coordinator
writes that host's name into the move's record as soon as it sees it. The keeper then switches autostart off, starts nothing, and keeps its definition. It is the
inventory's only effect on a host, and it only makes the host refrain. A domain that is defined elsewhere in the last second before its keeper returns is not seen in time.

## An undefine before the commit

Promise 4 needs the definition, so the destination defines the domain again before it reports, and an event says so. It takes the live XML, and not the saved one, since the domain may have got a snapshot meanwhile.
`gangway vm definition` still has any edit that was waiting for the next boot.
