# Suspicions that proved harmless

Reviews listed these "by reading". One that was a bug has a file in [bugs/](bugs/README.md) instead.

## Restarts and records

- **A daemon that dies between attaching to a rebooted domain and holding it leaves it paused.** `Domain::attach` writes the hold before the file by which a later daemon adopts the process.
  Without that file the record is still BOOTING, and the next daemon attaches again.
- **A failed restart undefines a definition that its host had before.** A restart boots a transient domain, and touches definitions only once that has started
  (`test_failed_restarts_touch_no_definition_and_wait_for_a_newer_one`).
- **A renamed domain keeps two records, and is restarted twice.** Its host gives up the record whose instance it no longer has (`test_a_renamed_domain_has_one_record`).
- **With `restart_domains = false`, a destination that loses power before it has defined a domain gives up its record, and the source has undefined it.** The source keeps its definition until
  the arrival is reported, which follows the definition. A record that is given up before that takes back the source's leftover (`TheSourceKeepsItsCopyAndItsDefinitionUntilThen`).
- **`vm delete` of over 30 guests fails after it has deleted some.** It checks every name first. `image prune` [did not](bugs/refused-prune-has-pruned-some-images.md).

## The coordinator's answers

- **A drain's summary could outgrow a record of the store.** No longer. Refusals take 768 KiB at most, and the names of inactive domains about 180 KiB. Forecasts and slow hosts are
  bounded at 128 and 256 entries. That is under 1 MiB, against etcd's 1.5 MiB.
- **`GangwayGuestsRefused` misses the earlier of two overlapping drains.** No longer: a drain that ended after the latest began has metrics too (`api/metrics.cc`).
- **`vm delete` and `image prune` fail after their first batch.** No longer for bad input: both judge every name before they change any. A guest that changes between two batches can
  still fail the rest. The events then name what was done, and the command is safe to repeat.
- The other three were real: [a drain that never began](bugs/questions-about-lost-domains-stall-a-drain.md), [the web page](bugs/web-page-hides-trouble.md), and
  [a member with a DNS name](bugs/member-with-a-dns-name-is-called-safe.md).
## The handover

- **A guest's own slow disk lengthens the quiet stop and the pause, and nothing can cancel that.** That is so, and nothing outside QEMU can change it. QEMU stops the processors, and then waits for the guest's I/O
  in the only thread that could start them again or answer its monitor. `virsh suspend` and `virsh migrate` wait alike. No data is at risk, the pause is reported whole, and guarantees.md lists it. This is by reading.
