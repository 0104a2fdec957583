#pragma once

#include "base/file.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

// The FIFO into which a domain's QEMU saves its devices. It starts full, so QEMU's first write
// waits until somebody reads, however little there is to save.
//
// Any thread may call. No call waits for QEMU or libvirtd, and they throw Error.
class SaveFifo {
 public:
  SaveFifo(const std::string& name, guest::Process qemu);  // replaces any other of that domain
  SaveFifo(const SaveFifo&) = delete;

  const Path& path() const { return path_; }
  bool holds_qemu() const;

  // Lets QEMU go on, and appends what has come within `wait`. Returns false at the end.
  bool read(std::string& bytes, Duration wait) const;
  // What QEMU has written, of all that read() has appended. It throws if others may have read too.
  std::string saved_in(const std::string& bytes) const;

  // Only after QEMU's answer, or QEMU could make a regular file in its place. It does not throw.
  void remove() const;
  // Whether QEMU has begun to save into the FIFO of a daemon that has died.
  static bool has_left_save_begun(const std::string& name, const guest::Process& qemu);
  // Frees a QEMU that was saving for a daemon that has died. It does not throw.
  static void release_left(const std::string& name);

 private:
  const guest::Process qemu_;
  const Path path_;
  const File reader_;
};

// For libvirt's hook. A libvirtd that starts lets every held QEMU go on before it connects to any.
// It would take the save's late answer for the answer to its own greeting, and kill the guest.
std::string script_for_held_saves();

}  // namespace gangway::libvirt
