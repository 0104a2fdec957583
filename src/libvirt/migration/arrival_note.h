#pragma once

#include "guest/process/process.h"
#include "guest/vmm.h"

namespace gangway::libvirt {

// Says whether the guest can have run in an instance that a move has brought. It outlasts the
// daemon and the instance's process. Any thread may call, and no call asks libvirtd.
class ArrivalNote {
 public:
  explicit ArrivalNote(const Path& notes) : file_(notes / "arrival") {}

  void write_never_ran() const;                            // while nobody can resume it
  void write_resumable(const guest::Process& qemu) const;  // before anybody can
  void remove() const { std::filesystem::remove(file_); }

  bool never_ran() const;
  // It goes by the time of the guest's processors, and so misses a run of a few milliseconds.
  guest::Vmm::Ran ran_since_resumable(const guest::Process& qemu) const;

 private:
  std::string read() const { return std::filesystem::exists(file_) ? read_file(file_) : ""; }

  const Path file_;
};

}  // namespace gangway::libvirt
