#pragma once

#include <vector>

#include "base/file.h"

namespace gangway::libvirt {

// A process that keeps a domain's job if this daemon dies. libvirt ends a job when the socket of
// its connection closes, so the anchor keeps that socket open. It cannot
// keep a job that this daemon ends, nor one whose libvirtd ends.
//
// It is a shell that waits for a line from a FIFO, which is named by the domain's UUID. So any
// later daemon finds it, without run_dir. It also ends within a second of QEMU, since the job would
// keep everybody from the stopped domain too. One thread at a time may call, and no call waits.
class JobAnchor {
 public:
  // Starts the process, which is too slow for a pause. Until hold(), it ends with this daemon. It
  // then runs this daemon's program with the words of `command`, if there are any. That program
  // gets the job's `socket`, so the job lasts until it has closed that.
  JobAnchor(std::string uuid, pid_t qemu, const std::vector<std::string>& command = {},
            int socket = -1);
  JobAnchor(const JobAnchor&) = delete;
  ~JobAnchor();

  void forget_command();
  // Once. It forgets the command, and replaces any other anchor of that domain, or throws.
  void hold(int socket);
  bool can_hold() const;

  // These two are for that program. A later daemon may have begun another job by then.
  static File take_socket();
  static bool is_latest(const std::string& uuid);

  // These are for one that an earlier daemon has left. libvirt ends the job a moment after end().
  static bool exists(const std::string& uuid);
  static bool end(const std::string& uuid);  // returns whether there was one

 private:
  const std::string uuid_;
  File fifo_;
  File lifeline_;  // until hold()
  bool has_forgotten_ = false;
};

}  // namespace gangway::libvirt
