#include "libvirt/checks/obstacles.h"

#include <absl/strings/match.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "guest/process/procfs.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/qemu/inactive_disks.h"
#include "libvirt/qemu/ram_blocks.h"

namespace gangway::libvirt {
namespace {

// Its guest may be running at a migration's destination, or may have been kept from another's
// image. A QEMU in a job may not answer.
bool has_given_up_its_disks(Connection& connection, const std::string& uuid) {
  return connection.call("asking whether its disks are active", uuid, [uuid](virConnectPtr to) {
    const DomainHandle domain = get_domain(to, uuid);
    return !has_lasting_job(virDomainGetName(domain.get())) &&
           (is_left_by_migration(domain.get()) || has_inactive_disks(domain));
  });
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
std::string why_state_is_unmovable(int state, Connection& connection, const std::string& uuid) {
  if (state == VIR_DOMAIN_PMSUSPENDED)
    return "it has suspended itself; wake it with `virsh dompmwakeup`";
  if (state == VIR_DOMAIN_CRASHED) return "it has crashed, and libvirt keeps it for inspection";
  if (state == VIR_DOMAIN_PAUSED && has_given_up_its_disks(connection, uuid)) {
    return "it has not run since an earlier migration, and QEMU cannot save it before it has; if "
           "no "
           "other host runs it, `virsh resume` it, if only for a moment";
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
