#include "guest/libvirt/obstacles.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/migration/throttle.h"
#include "guest/libvirt/ram_blocks.h"
#include "guest/process/procfs.h"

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
// was plugged in later is active from the start, and so says nothing of the others, unless the
// guest has run.
bool may_have_inactive_disks(const Process& qemu) {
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
bool is_full(const Path& terminal, const Process& qemu) {
  const std::string index = fmt::format("tty-index:\t{}\n", terminal.filename().string());
  bool is_full = false;
  procfs::visit_descriptors(qemu.pid(), [&](const Path& path, const struct statx& status) {
    const std::string facts = "fdinfo/" + path.filename().string();
    if (!S_ISCHR(status.stx_mode) ||
        !absl::StrContains(procfs::read(qemu.pid(), facts.c_str()).value_or(""), index)) {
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
std::string why_state_is_unmovable(int state, const Process& qemu) {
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

// See would_empty_a_channel(). A reader that is only slow leaves it full at nearly every look too.
std::string why_channel_is_stuck(const std::string& live_xml, const Process& qemu) {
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

// libvirt's own calls about a job may wait for QEMU, which does not answer while it is being saved.
bool has_lasting_job(const std::string& name) {
  pugi::xml_document status;
  if (!status.load_file((Path(kStateDirectory) / (name + ".xml")).c_str())) return true;
  return std::string_view(status.first_child().child("job").attribute("async").as_string("none")) !=
         "none";
}

void await_end_of_job(const std::string& name, Duration limit) {
  const Path status = Path(kStateDirectory) / (name + ".xml");
  for (const Time end = now() + limit; has_lasting_job(name) && exists(status) && now() < end;)
    std::this_thread::sleep_for(2ms);
}

// libvirt escapes the name as for XML in this file's name, and in no other.
Path pid_file_of(const std::string& name) {
  const std::string escaped = absl::StrReplaceAll(
      name, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&apos;"}});
  return Path(kStateDirectory) / (escaped + ".pid");
}

Process find_process(const proto::LibvirtDomain& domain) {
  const pid_t pid = std::atoi(read_file(pid_file_of(domain.name())).c_str());
  const std::optional<Process> process = Process::open(pid);
  // Another host chose the name and the UUID, and a neighbour's disk may be named by that UUID.
  const std::string option = fmt::format("{0}-uuid{0}{1}{0}", '\0', domain.uuid());
  if (process && absl::StrContains(read_file(fmt::format("/proc/{}/cmdline", pid)), option)) {
    return *process;
  }
  throw Error(Error::kNotFound, "process {} is not the QEMU of the domain {}", pid, domain.name());
}

bool has_process(const proto::LibvirtDomain& domain) {
  try {
    return find_process(domain).is_alive();
  } catch (const Error&) {
    return false;
  }
}

// libvirt writes the next phase into this file before it resumes the domain.
bool awaits_migration(const std::string& name) {
  pugi::xml_document status;
  status.load_file((Path(kStateDirectory) / (name + ".xml")).c_str());
  return !!status.select_node(
      "domstatus[@state='paused'][@reason='migration']/job[@async='migration "
      "in'][@phase='prepare']");
}

// libvirt would destroy the domain even if Finish had come first. But Finish needs QEMU's answers,
// so it cannot succeed between the second look and the kill, however long that takes.
bool end_if_awaits_migration(const proto::LibvirtDomain& domain) {
  if (!awaits_migration(domain.name())) return false;
  const Process qemu = find_process(domain);
  const auto send = [&](int signal) {
    return ::syscall(SYS_pidfd_send_signal, qemu.pidfd(), signal, nullptr, 0) == 0;
  };
  if (!send(SIGSTOP)) return false;
  const bool still_awaits = awaits_migration(domain.name());
  return send(still_awaits ? SIGKILL : SIGCONT) && still_awaits;
}

}  // namespace gangway::guest::libvirt
