#include "guest/libvirt/obstacles.h"

#include <absl/strings/match.h>

#include <fstream>

#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/ram_blocks.h"

namespace gangway::guest::libvirt {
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
// was plugged in later is active from the start, and so says nothing of the others.
bool may_have_inactive_disks(pid_t pid) {
  const Path process = fmt::format("/proc/{}", pid);
  const std::string arguments = read_file(process / "cmdline");
  if (!absl::StrContains(arguments, "-incoming") || !absl::StrContains(arguments, "-blockdev")) {
    return false;
  }
  std::error_code gone;
  for (const auto& file : std::filesystem::directory_iterator(process / "fdinfo", gone)) {
    std::ifstream lines(file.path());
    for (std::string line; std::getline(lines, line);) {
      const bool is_lock = absl::StrContains(line, "OFDLCK ");  // it ends with its last byte
      if (is_lock && std::atoi(&line[line.rfind(' ')]) >= 200 &&
          is_first_disk(arguments, process / "fd" / file.path().filename())) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace

// The destination could only run it or leave it paused.
std::string why_state_is_unmovable(int state, const Process& qemu) {
  if (state == VIR_DOMAIN_PMSUSPENDED)
    return "it has suspended itself; wake it with `virsh dompmwakeup`";
  if (state == VIR_DOMAIN_CRASHED) return "it has crashed, and libvirt keeps it for inspection";
  if (state == VIR_DOMAIN_PAUSED && may_have_inactive_disks(qemu.pid())) {
    return "it arrived here suspended, and QEMU would crash if it were moved before it has run; "
           "`virsh resume` it, if only for a moment";
  }
  return "";
}

// A DIMM can be exchanged for another of the same size, which leaves the XML as it was.
std::string why_blocks_are_unmovable(const ProcessMemory& memory) {
  if (find_large_blocks(memory.process()) == memory.blocks()) return "";
  return "its RAM blocks have changed since it was taken up";
}

// `virsh reboot` presses the guest's power button, and notes that the guest is to be reset once it
// has shut down. That note does not migrate, and no call of libvirt's shows it.
std::string why_move_must_wait(const std::string& xml) {
  const std::string name = parse_xml(xml).child("domain").child_value("name");
  const pugi::xml_document status = parse_xml(read_file(Path(kStateDirectory) / (name + ".xml")));
  if (!status.child("domstatus").child("fakereboot")) return "";
  return "it is shutting down for a `virsh reboot`, and would stay off if it were moved now; if "
         "the guest ignores that order, `virsh reset` it";
}

}  // namespace gangway::guest::libvirt
