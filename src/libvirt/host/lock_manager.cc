#include "libvirt/host/lock_manager.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <regex>
#include <sstream>

#include "base/absent.h"
#include "libvirt/storage/identity.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

// Empty if the file does not set it.
std::string setting_in(const Path& file, const std::string& key) {
  const std::regex wanted(fmt::format(R"re(^\s*{}\s*=\s*["']?([^"'#]*[^"'#\s]))re", key));
  std::ifstream lines(file);
  std::smatch found;
  for (std::string line; std::getline(lines, line);) {
    if (std::regex_search(line, found, wanted)) return found[1];
  }
  return "";
}

}  // namespace

// QEMU's locks are the kernel's. Other hosts see them only through a file server.
bool lacks_locks(const Path& file) {
  const auto id = file_id(file);
  if (!id) return true;
  const std::regex wanted(
      fmt::format(R"(^\d+ \d+ {}:{} .*,(nolock|nobrl|local_lock=(all|posix))(,|$))",
                  major(id->first), minor(id->first)));
  std::istringstream lines(read_file("/proc/self/mountinfo"));
  for (std::string line; std::getline(lines, line);) {
    if (std::regex_search(line, wanted)) return true;
  }
  return false;
}

LockManager::LockManager(const Path& settings, std::function<bool(const Path&)> is_shared,
                         Path devices)
    : is_shared_(std::move(is_shared)),
      devices_(std::move(devices)),
      name_(setting_in(settings / "qemu.conf", "lock_manager")) {
  if (name_ != "lockd" && name_ != "sanlock") name_.clear();
  const auto setting = std::bind_front(setting_in, settings / fmt::format("qemu-{}.conf", name_));
  if (name_ == "lockd") {
    locks_disks_ = setting("auto_disk_leases") != "0";
    lockspace_ = setting("file_lockspace_dir");
    lvm_lockspace_ = setting("lvm_lockspace_dir");
    scsi_lockspace_ = setting("scsi_lockspace_dir");
  } else if (name_ == "sanlock") {
    locks_disks_ = setting("auto_disk_leases") == "1";
    lockspace_ = setting("disk_lease_dir");
    if (lockspace_.empty()) lockspace_ = "/var/lib/libvirt/sanlock";
  }
}

// virtlockd uses these only for a device that has such an id, and treats any other as a file.
Path LockManager::lockspace_by_id(const Path& device) const {
  if (!device.native().starts_with("/dev")) return {};
  std::error_code unknown;
  Path facts = devices_ / std::filesystem::weakly_canonical(device, unknown).filename();
  if (stat_or_absent(facts / "partition")) facts /= "..";
  const std::string mapping = read_or_absent(facts / "dm/uuid").value_or("");
  if (mapping.starts_with("LVM-")) return lvm_lockspace_;
  const bool is_scsi = mapping.starts_with("mpath-") || stat_or_absent(facts / "device/vpd_pg83");
  return is_scsi ? scsi_lockspace_ : Path();
}

// Without a lockspace, virtlockd locks the disk's own path, as QEMU does already. For a block
// device that is this host's own node. Neither manager locks a disk on the network.
bool LockManager::protects(pugi::xml_node disk, bool is_running) const {
  if (name_.empty()) return false;
  if (disk.parent().child("lease")) return true;
  const std::string path = disk.select_node("source/@file|source/@dev").attribute().value();
  if (!locks_disks_ || path.empty()) return false;
  const auto is_shared = [&](const Path& folder) { return !folder.empty() && is_shared_(folder); };
  if (const Path by_id = lockspace_by_id(path); !by_id.empty()) return is_shared(by_id);
  if (!is_shared(lockspace_)) return false;
  // A domain has no lease if it was started before libvirtd had read these settings.
  const page::Digest lease = page::sha256(as_bytes(path));
  return name_ != "lockd" || !is_running ||
         std::filesystem::exists(lockspace_ / fmt::format("{:02x}", fmt::join(lease.bytes, "")));
}

}  // namespace gangway::libvirt
