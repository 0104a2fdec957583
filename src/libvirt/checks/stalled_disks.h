// Finds out whether a guest can be stopped quickly. QEMU stops the processors first, and then waits
// for each request of the disks, and for a flush. Nothing can end that wait, or resume the guest in
// it.
#pragma once

#include <future>

#include "libvirt/storage/open_disks.h"

namespace gangway::libvirt {

// One thread at a time may call. The checks throw Error.
class StalledDisks {
 public:
  StalledDisks(std::string uri, std::string uuid) : uri_(std::move(uri)), uuid_(std::move(uuid)) {}

  void set_files(std::vector<OpenDisk> files);  // for each move, as find_open_disks() gives them

  // Waits until each disk has completed a request. After some seconds it throws, with the disk's
  // name.
  void check();
  // The same, but it returns false if that takes more than a moment, and is then called again.
  bool check_briefly();

 private:
  const std::string uri_;
  const std::string uuid_;
  std::vector<OpenDisk> files_;
  std::future<std::pair<std::string, Time>> brief_check_;  // the stalled disk, and when it ended
};

}  // namespace gangway::libvirt
