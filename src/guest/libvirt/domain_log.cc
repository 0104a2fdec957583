#include "guest/libvirt/domain_log.h"

#include <fstream>

namespace gangway::guest::libvirt {

bool is_logged_as_stopped(const std::string& name) {
  std::ifstream log("/var/log/libvirt/qemu/" + name + ".log");
  bool is_stopped = false;
  for (std::string line; std::getline(log, line);) {
    if (line.find(": starting up libvirt version") != std::string::npos) is_stopped = false;
    is_stopped |= line.ends_with(": shutting down, reason=destroyed") ||
                  line.ends_with(": shutting down, reason=shutdown");
  }
  return is_stopped;
}

}  // namespace gangway::guest::libvirt
