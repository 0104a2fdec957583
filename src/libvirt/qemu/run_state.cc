#include "libvirt/qemu/run_state.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/error.h"
#include "guest/process/socket.h"
#include "libvirt/connection/status.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kTimeout = 2s;
constexpr size_t kMaxBytes = 64 * kKiB;
constexpr std::string_view kQuestion =
    R"({"execute":"qmp_capabilities"}{"execute":"query-status"})";
// Some events have a status too, but none has this.
constexpr std::string_view kInAnswer = R"("running": )";
constexpr std::string_view kBeforeState = R"("status": ")";

// QEMU owns the socket's directory, so a link there is not followed.
File connect_to_monitor(const std::string& name) {
  const pugi::xml_document status = read_status(name);
  const File path = File::open(status.first_child().child("monitor").attribute("path").value(),
                               O_PATH | O_NOFOLLOW);
  return guest::connect_to(fmt::format("/proc/self/fd/{}", path.descriptor()), SOCK_STREAM);
}

}  // namespace

std::string run_state_without_libvirtd(const std::string& name) try {
  const File monitor = connect_to_monitor(name);
  const Time deadline = now() + kTimeout;
  bool has_asked = false;
  std::string line;
  while (line.size() < kMaxBytes && now() < deadline &&
         guest::wait_until_readable(monitor, deadline - now())) {
    line += ' ';
    if (::recv(monitor.descriptor(), &line.back(), 1, 0) != 1) break;
    if (line.back() != '\n') continue;
    if (!std::exchange(has_asked, true))  // that was its greeting
      ::send(monitor.descriptor(), kQuestion.data(), kQuestion.size(), MSG_NOSIGNAL);
    const size_t found = line.find(kBeforeState);
    if (found != std::string::npos && line.find(kInAnswer) != std::string::npos) {
      const size_t begin = found + kBeforeState.size();
      return line.substr(begin, line.find('"', begin) - begin);
    }
    line.clear();
  }
  return "";
} catch (const Error& error) {
  spdlog::debug("asking the QEMU of {} for its state: {}", name, error.what());
  return "";
}

}  // namespace gangway::libvirt
