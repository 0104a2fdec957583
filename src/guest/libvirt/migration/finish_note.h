#pragma once

#include "guest/libvirt/hold.h"
#include "guest/process/process.h"

namespace gangway::guest::libvirt {

// Tells a later daemon how far an arriving copy has come. It is beside libvirt's state, so it
// outlasts run_dir and the copy's process. Without it nothing is known, so it need not be written.
// Any thread may call, and no call asks libvirtd.
class FinishNote {
 public:
  // `directory` is the instance's. It need not exist.
  FinishNote(const Path& directory, const std::string& uuid)
      : name_(uuid + ".finish"), instance_(directory.filename()) {}

  void write_unfinished() const;  // it must be removed before Finish is called
  void write_finished(const Process& qemu) const;
  void remove() const;  // unless it is another instance's; it throws if it cannot

  bool is_unfinished() const;  // then the guest has never run in that copy
  // True only if the guest has run there. It misses a run of a few milliseconds.
  bool has_run_since_finish(const Process& qemu) const;

 private:
  void write(std::string_view what) const;
  std::string read() const;

  const std::string name_;
  const std::string instance_;
};

}  // namespace gangway::guest::libvirt
