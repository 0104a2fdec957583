// Says what state a guest should be in, from what happened to it in a migration job. It does no
// I/O.
//
// libvirt's own state does not tell. It gives every stop in the job the same reason, and resumes
// the guest at the job's end, whoever has stopped it. journal/watch.md has the orders of events.
#pragma once

#include "libvirt/connection/qemu_events.h"

namespace gangway::libvirt {

struct JobHistory {
  static constexpr char kEvents[] =
      "^(STOP|RESUME|MIGRATION|MIGRATION_PASS|SHUTDOWN|SUSPEND|GUEST_PANICKED|WATCHDOG|"
      "BLOCK_IO_ERROR|DEVICE_DELETED|RESET)$";

  bool has(std::string_view event, std::string_view detail = "") const;

  // From the definition.
  bool preserves_a_crash = false;
  bool watchdog_pauses = false;

  bool qemu_may_stop_it = true;  // by itself, which it does not with `switchover-ack`
  DomainState at_begin;
  std::vector<QemuEvents::Event> events;
  std::optional<Time> pause_asked_at;  // Gangway has let QEMU go on to its end from then
  bool gangway_stopped_it = false;
  // QEMU's last word for the guest's state, from its monitor or from the saved devices. Or empty.
  std::string run_state;
  std::optional<DomainState> state;  // libvirt's, now; nothing if libvirtd has failed
};

struct Verdict {
  bool should_be_paused = false;  // as its owner, or its definition, wants it
  bool stopped_early = false;     // by QEMU, before the pause was asked for
  bool has_failed = false;        // QEMU's migration, so that libvirt ends the job
  std::string change;             // if not empty: why the move cannot go on
};
Verdict judge(const JobHistory& history);

// The next step that makes libvirt and QEMU agree again, after the job of a guest that went to
// sleep. libvirt cannot be told that a guest sleeps, so one that it has lost track of is woken.
enum class Repair { kNone, kWait, kWake, kStopInQemu, kContinueInQemu, kResume };
Repair next_repair(DomainState in_libvirt, std::string_view in_qemu);

}  // namespace gangway::libvirt
