#pragma once

#include <optional>

#include "base/file.h"
#include "libvirt/migration/event_recorder.h"

namespace gangway::libvirt {

// Says whether the guest can have run in an instance that a move has brought. It outlasts the
// daemon and the instance's process. Any thread may call, and only one call asks libvirtd.
class ArrivalNote {
 public:
  explicit ArrivalNote(Path notes) : notes_(std::move(notes)) {}

  void write_never_ran() const;  // while nobody can resume it
  void write_resumable() const;  // before anybody can
  void remove() const;
  // For just before Finish. If it fails, never_ran() knows less.
  void keep_next_status(const std::string& name) const;
  // For any time before Finish, until remove(). It asks libvirtd, and throws Error.
  std::unique_ptr<EventRecorder> record_events(const std::string& uri, const std::string& uuid,
                                               const guest::Process& qemu) const;

  // It is also true of a QEMU that has ended before libvirt finished its arrival, or has crashed
  // before anybody used it.
  bool never_ran() const;

  // The guest's clock as it was loaded: see clock_in().
  void write_clock(std::string_view clock) const;
  std::optional<std::string> clock() const;

 private:
  bool has_ended_in_its_job() const;
  bool has_crashed_unused() const;

  const Path notes_;
};

// For libvirt's hook, which has set `uuid`. When a QEMU ends, it keeps libvirt's last record of it.
std::string script_for_arrivals();

}  // namespace gangway::libvirt
