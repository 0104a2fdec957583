// Says whether a move can go on, from what has happened to its guest in the migration job. It does
// no I/O.
//
// libvirt's own state does not tell. It gives every stop in the job the same reason, and notes a
// panic or a reboot only when the job has ended.
#pragma once

#include "libvirt/connection/qemu_events.h"

namespace gangway::libvirt {

struct JobHistory {
  static constexpr char kEvents[] =
      "^(STOP|RESUME|SHUTDOWN|SUSPEND|GUEST_PANICKED|WATCHDOG|DEVICE_DELETED)$";

  bool has(std::string_view event, std::string_view detail = "") const;

  DomainState at_begin;
  std::vector<QemuEvents::Event> events;
  std::string run_state;  // QEMU's last word for the guest's state, or empty
  DomainState state;      // libvirt's, now
};

std::string why_move_ends(const JobHistory& history);  // empty if it can go on
// Whether the guest has done something that stops it. libvirt then does what the definition asks
// for once the job has ended, so nobody else may resume the guest.
bool is_left_to_libvirt(const JobHistory& history);

// Whether the guest has run between two looks, and has been stopped again.
bool was_stopped_again(const JobHistory& before, const JobHistory& after);

// The next step that makes libvirt and QEMU agree again, after the job of a guest that went to
// sleep. libvirt cannot be told that a guest sleeps, so one that it has lost track of is woken. So
// is one that it has agreed to suspend: that has lost its leases, and would wake without them.
enum class Repair { kNone, kWake, kStopAndContinueInQemu, kContinueInQemu, kResume };
Repair next_repair(DomainState in_libvirt, std::string_view in_qemu, bool was_suspended);

}  // namespace gangway::libvirt
