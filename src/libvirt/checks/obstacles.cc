#include "libvirt/checks/obstacles.h"

#include <absl/strings/match.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "guest/process/procfs.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/qemu/ram_blocks.h"
#include "libvirt/qemu/throttle.h"

namespace gangway::libvirt {
namespace {

// Whether one of the disks that QEMU was started with is this file.
bool is_first_disk(const std::string& arguments, const Path& file) {
  constexpr std::string_view kKey = "\"filename\":\"";
  for (size_t at = 0; (at = arguments.find(kKey, at)) != std::string::npos;) {
    at += kKey.size();
    std::error_code gone;
    const Path named = arguments.substr(at, arguments.find('"', at) - at);
    if (std::filesystem::equivalent(named, file, gone)) return true;
  }
  return false;
}

// A QEMU that has received a paused domain leaves its disks inactive until the domain runs, and
// QEMU 7.2 crashes if it must save it before that. libvirt cannot be asked about this. But only an
// active disk has locks on its file's bytes from 200 on, which keep other writers out. A disk that
// was plugged in later is active from the start, and so says nothing of the others, unless the
// guest has run.
bool may_have_inactive_disks(const guest::Process& qemu) {
  constexpr Duration kFarMoreThanChores = 1s;
  const Path process = fmt::format("/proc/{}", qemu.pid());
  const std::string arguments = read_file(process / "cmdline");
  if (!absl::StrContains(arguments, "-incoming") || !absl::StrContains(arguments, "-blockdev")) {
    return false;
  }
  const bool has_run = processor_time(qemu).value_or(0s) > kFarMoreThanChores;
  std::error_code gone;
  for (const auto& file : std::filesystem::directory_iterator(process / "fdinfo", gone)) {
    std::ifstream lines(file.path());
    for (std::string line; std::getline(lines, line);) {
      const bool is_lock = absl::StrContains(line, "OFDLCK ");  // it ends with its last byte
      if (is_lock && std::atoi(&line[line.rfind(' ')]) >= 200 &&
          (has_run || is_first_disk(arguments, process / "fd" / file.path().filename()))) {
        return false;
      }
    }
  }
  return true;
}

// QEMU's end of the terminal at that path. QEMU drops what it gets for one that nobody has open.
bool is_full(const Path& terminal, const guest::Process& qemu) {
  const std::string index = fmt::format("tty-index:\t{}\n", terminal.filename().string());
  bool is_full = false;
  guest::procfs::visit_descriptors(qemu.pid(), [&](const Path& path, const struct statx& status) {
    const std::string facts = "fdinfo/" + path.filename().string();
    if (!S_ISCHR(status.stx_mode) ||
        !absl::StrContains(guest::procfs::read(qemu.pid(), facts.c_str()).value_or(""), index)) {
      return;
    }
    const int number = std::stoi(path.filename());
    const File master(static_cast<int>(::syscall(SYS_pidfd_getfd, qemu.pidfd(), number, 0)));
    pollfd room{master.descriptor(), POLLOUT};
    is_full |= master && ::poll(&room, 1, 0) == 0;
  });
  return is_full;
}

}  // namespace

// The destination could only run it or leave it paused.
std::string why_state_is_unmovable(int state, const guest::Process& qemu) {
  if (state == VIR_DOMAIN_PMSUSPENDED)
    return "it has suspended itself; wake it with `virsh dompmwakeup`";
  if (state == VIR_DOMAIN_CRASHED) return "it has crashed, and libvirt keeps it for inspection";
  if (state == VIR_DOMAIN_PAUSED && may_have_inactive_disks(qemu)) {
    return "it arrived here suspended, and QEMU would crash if it were moved before it has run; "
           "`virsh resume` it, if only for a moment";
  }
  return "";
}

// A DIMM can be exchanged for another of the same size, which leaves the XML as it was.
std::string why_blocks_are_unmovable(const guest::ProcessMemory& memory) {
  if (find_large_blocks(memory.process()) == memory.blocks()) return "";
  return "its RAM blocks have changed since it was taken up";
}

// `virsh reboot` presses the guest's power button, and notes that the guest is to be reset once it
// has shut down. That note does not migrate, and no call of libvirt's shows it.
std::string why_move_must_wait(const std::string& name) {
  if (!read_status(name).child("domstatus").child("fakereboot")) return "";
  return "it is shutting down for a `virsh reboot`, and would stay off if it were moved now; if "
         "the guest ignores that order, `virsh reset` it";
}

// See would_empty_a_channel(). A reader that is only slow leaves it full at nearly every look too.
std::string why_channel_is_stuck(const std::string& live_xml, const guest::Process& qemu) {
  constexpr int kLooks = 10;
  const pugi::xml_document xml = parse_xml(live_xml);
  for (const pugi::xpath_node& found : xml.select_nodes(
           "domain/devices/channel[@type='pty'][target/@type='virtio']/source/@path")) {
    int full = 0;
    for (; full < kLooks && is_full(found.attribute().value(), qemu); ++full)
      std::this_thread::sleep_for(100ms);
    if (full < kLooks) continue;
    return fmt::format(
        "its channel at {} has data that the host does not read, and a move would lose it; read "
        "it, or close the program that has it open",
        found.attribute().value());
  }
  return "";
}

}  // namespace gangway::libvirt
