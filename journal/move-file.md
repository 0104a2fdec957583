# One move file, and one function that decides

## The problem

A host mirrored every domain into the ledger, guarded it against libvirt's autostart, and booted other hosts' domains.
That made 121 of 508 recorded bugs. Two smaller decisions made 48 more: a domain ran at its destination before it was defined there,
and the state of the spare copy was spread over marker files. `agent/domains/` had 3,257 lines. Its central function was
recursive, mixed decisions with calls to libvirt, and could be tested only with a real libvirtd and a killed daemon.

## What we chose

Each end syncs one file before the pause, and never changes it. libvirt's hook refuses to start a domain that has one.
`next_step()` maps the file, the ledger's verdict and libvirt's state to one step. It has 2,880 inputs, so its test tries them all,
states the promises as conditions on each step, and follows every chain of steps to its end.
A move that goes well ends through the same function. So the recovery path runs in every move, and not only after a crash.

| earlier state | now |
|---|---|
| the domain's note, its spare, stamp and permit, and the hook's notes of starts and stops | gone |
| the note of arrival, with four stages | libvirt's layer says whether the copy can ever have run. Its times went into the pause note |
| the last move, in `run_dir` and in the hold's copy | in the move file. Emulated guests keep theirs |
| the note for `after_move`, in `data_dir` or `run_dir` | the hook runs before the move file is removed |
| the pause note | kept. It is written in the pause, so it cannot be on a disk, and it decides nothing |

## Options

**A phase in the file.** The first design had one. The only phase that matters is "may have run", which begins inside the pause.
A sync there would put the system disk into every pause, and without a sync the phase is worth nothing after a reboot.
So it stays on a tmpfs, and a reboot means "may have run".

**The destination's file before Prepare.** libvirt calls the hook in the same way for an incoming migration as for a start, so the hook would
have needed an exception, and a second file to grant it. Until the domain is defined it is transient and cannot be resumed, so nothing needs a fence.
The file is written between Prepare and the definition. The hook then refuses others' incoming migrations too.
The simulator found the gap that this opens, in 5 of 900 seeds: a daemon that dies between the two may leave an empty QEMU. To end it on the verdict still left it in 4 of 2,500 seeds. The next daemon now ends it as it starts, without asking the ledger.

**A rebooted destination gives the domain back.** That was the first rule, on the guess that its firmware variables and TPM might not be on its disk.
They are synced before the handover. And the rule loses data: while the store is down, the domain can run at the destination for hours,
and get a snapshot there, or be migrated on. The source would boot the base image, or a second copy. So the destination keeps it.
Only a destination that has neither a file nor the domain gives it back.

**Every winner makes up for a missed autostart.** A source to which the domain had been returned then booted its old definition, under a snapshot that had been
made at the destination. Now such a source starts nothing. For a like reason a domain is returned only when every other host [has said that it lacks it](bugs/returned-domain-is-defined-twice.md).

**The source clears autostart,** as a second fence beside the hook. We built that first, and an old test showed its price: during the whole move
`virsh autostart --disable` succeeded and did nothing, and the winner then switched autostart on again. Now the source leaves it alone, and a change aborts the move like any edit.

**`after_move` outside the fence.** That needs a second file, or the hook is lost in a crash. We keep one file. The cost is that the domain cannot be
started at the source, or moved back, until the hook has ended: 20 s at most by default.

## A paused domain after a death in Finish

libvirt gives the pause after Finish the same reason as `virsh suspend`. The earlier daemon resumed the domain unless its processors had run for 10 ms, and
so undid some suspensions. Never to resume would leave a guest paused for a mere death of a daemon, against promise 2.
We had believed that memory could not tell, because loading the devices may write to it. But such a write aborts the move. So a copy that was handed over has
exactly the root in the record until it runs. The next daemon hashes it, and resumes it only if it matches. If it differs and the processors' time does not
explain that, the domain stays paused and an event says so. That costs one reading of its memory, in a pause that has already outlasted a daemon.

## What it costs

- A host that cannot sync a file beside libvirt's definitions cannot be drained.
- Only the hook keeps a source that reboots from starting the domain. Each move checks that the hook is in place.
- libvirt sets no autostart during an incoming job, so the destination does it just after the resume. A `virsh autostart --disable` there before that is undone,
  as is one before a death of that daemon that precedes its report. At first we set it after the commit, which a lost store delays without limit.

## Seeds on the final code

5 of 35,000 seeds of `--domains` failed, from 20,000,000 on. The aim was 50,000 with no failure. A model-labelled review had found two of the simulator's excuses too wide, and these runs have the narrower ones.

| seeds | what showed |
|---|---|
| 20002322, 20005735 | A rack was called safe after a host that was confirmed off had booted out of the control hosts' reach |
| 20007976 | A domain was migrated on before its commit, two hosts were confirmed off, and the source kept a second definition |
| 20024320 | A domain was wrongly listed as running for 15 s. It has not been traced |
| 20031163 | A domain that had been migrated on was migrated again just as the coordinator asked the hosts for it, and was returned. Probably neither list had it |
