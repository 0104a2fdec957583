# Whose pause is it?

Status: current. It adds to [no-stream](no-stream.md#who-resumes-the-guest).

**The problem.** After an abort, Gangway must end its own stop and no other. libvirt keeps one reason for a pause, and both a user and Gangway can cause most reasons.
In 0.2.0 that left guests suspended, resumed suspended ones, and dropped their leases. Removing Perform ended all but one of those bugs: a resume that was sent without a look.

## The rule

The hold is written before each stop, and says what kind that is. `find_stopper()` alone decides from it, after it has waited for any call that is still under way.

| libvirt's state | the hold | the stopper |
|---|---|---|
| not paused, and no job is left | any | nobody, so no resume is sent |
| paused, for any reason but "user" | any | Gangway |
| paused by a user | Gangway's stop in the job has been answered | the user, since libvirt has saved that stop as a migration's |
| paused by a user | Gangway has paused a spare copy again, without a job | Gangway |
| paused by a user | no answer yet, and libvirtd is older than the hold | the user |
| paused by a user | no answer yet, and libvirtd has restarted | unknown. The guest is resumed, and an event says so |

Confirm resumes the guest before it ends the job, and a suspend in between gets a migration's reason. QEMU's event `RESUME` shows that.

| option | why not |
|---|---|
| One object that sends every stop and resume, as a review proposed | It was meant for 0.2.0, which stopped a guest from several threads. Now one thread does, and the hold must outlast the daemon anyway |
| Send no resume after a Confirm that has succeeded | Confirm also succeeds if its resume fails, as while the destination still has a lock |
| Look at the state, and wait for nothing | A suspend that was given up may still land, and a new libvirtd answers from its old file at first |
| Leave the guest paused if the stopper is unknown | It is nearly always Gangway, and a guest that stands still is an outage |

A suspend while Gangway has the guest paused [is still lost](bugs/suspend-in-the-pause-is-lost.md).

## Leases

libvirt gives up a domain's leases at each stop of QEMU's, and takes them only in its own resume. Where QEMU may have resumed a guest by itself, Gangway makes one more quiet stop.
That is a single job of libvirt's, so it undoes no suspend, and it ends even if the daemon dies. A suspend and a resume would do neither.

A libvirtd that dies in a stop [leaves the paused guest its leases](bugs/own-lease-keeps-a-guest-paused.md). Only then, and only for a domain with one lease, does Gangway have QEMU resume a guest that libvirt will not.

sanlock was not tried. The destination gets its leases' versions from the first Begin, and a quiet stop may raise them.

## The test

`tests/e2e/crossings.py` holds one call of the source, lets the owner suspend or resume, and then cancels the drain, kills the daemon or restarts libvirtd. The hosts run virtlockd.
CI has three such cases. `test_each_call_is_crossed` has each call with each of those, in a pause that is in time and in one that is late.
