#include "guest/process/evidence.h"

#include <linux/major.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/names.h"
#include "guest/process/mappings.h"

namespace gangway::guest {
namespace {

using procfs::FileId;
using procfs::Region;

constexpr std::string_view kRing = "anon_inode:[io_uring]";
constexpr std::string_view kKvmGuest = "anon_inode:kvm-vm";

bool is_one_of(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

// Whether the text of a file under /proc has this field, and its value is 0.
bool field_is_zero(const std::string& text, std::string_view field) {
  const size_t at = text.find(field);
  uint64_t value = 0;
  return at != std::string::npos && std::istringstream(text.substr(at + field.size())) >> value &&
         value == 0;
}

// The kernel chooses macvtap's number when it loads that module.
bool is_macvtap(uint32_t major) {
  const std::string drivers = "\n" + procfs::read("/proc/devices").value_or("");
  return drivers.find(fmt::format("\n{:3} macvtap\n", major)) != std::string::npos;
}

// KVM, taps, vhost-net and vhost-vsock write through the process's page tables.
bool is_harmless_device(uint32_t major, uint32_t minor) {
  constexpr uint32_t kNullMinor = 3;  // those below it are /dev/mem and /dev/kmem
  constexpr uint32_t kTun = 200, kKvm = 232, kVhostNet = 238, kVhostVsock = 241;
  return (major == MEM_MAJOR && minor >= kNullMinor) || major == TTY_MAJOR ||
         major == TTYAUX_MAJOR || major == UNIX98_PTY_SLAVE_MAJOR ||
         (major == MISC_MAJOR &&
          (minor == kTun || minor == kKvm || minor == kVhostNet || minor == kVhostVsock)) ||
         is_macvtap(major);
}

// Some objects of the kernel have names such as "/[kvm-gmem]". Through a pagemap, pages can be
// protected again before our scan has seen them.
bool is_harmless_name(std::string_view name) {
  if (name.starts_with('/')) {
    return !name.starts_with("/[") && !name.starts_with("/dmabuf") && !name.ends_with("/pagemap");
  }
  return name.starts_with("pipe:") || name.starts_with("anon_inode:kvm-vcpu:") ||
         name.starts_with("anon_inode:kvm-vcpu-stats:") ||
         is_one_of(name, {kKvmGuest, "anon_inode:kvm-vm-stats", "anon_inode:[eventfd]",
                          "anon_inode:[eventpoll]", "anon_inode:[signalfd]", "anon_inode:[timerfd]",
                          "anon_inode:[pidfd]", "anon_inode:inotify"});
}

// QEMU has rings by default. Only their fixed buffers stay pinned. The kernel leaves that field out
// while the ring is busy.
bool ring_has_no_fixed_buffers(std::string path) {
  constexpr int kTries = 20;
  constexpr std::string_view kField = "\nUserBufs:";
  path.replace(path.rfind("/fd/"), 4, "/fdinfo/");
  for (int i = 0; i < kTries; ++i, ::usleep(50)) {
    const std::string text = procfs::read(path).value_or("");
    if (text.find(kField) != std::string::npos) return field_is_zero(text, kField);
  }
  return false;
}

// Looks at a process's descriptors. Each must be of a kind that is known to pin no page beyond a
// read or write. So VFIO, vDPA, RDMA, SEV and guest_memfd are all reported, and so is whatever the
// kernel gains next.
struct Descriptors {
  std::optional<std::string> suspect;
  std::set<uint64_t> rings;  // by inode
  bool has_kvm = false;

  void examine(const std::string& path, const struct statx& status) {
    std::array<char, 512> text{};
    if (S_ISSOCK(status.stx_mode)) {
      if (::getxattr(path.c_str(), "system.sockprotoname", text.data(), text.size() - 1) < 0) {
        if (errno != ENOENT) suspect = "a socket of an unknown kind";
      } else if (!is_one_of(text.data(),
                            {"UNIX", "UNIX-STREAM", "TCP", "TCPv6", "UDP", "UDPv6", "NETLINK"})) {
        suspect = fmt::format("a socket of the kind {}", text.data());
      }
      return;
    }
    if (::readlink(path.c_str(), text.data(), text.size() - 1) < 0) return;  // closed
    const std::string_view name = text.data();
    has_kvm |= name == kKvmGuest;
    if (name == kRing) {
      rings.insert(status.stx_ino);
      if (!ring_has_no_fixed_buffers(path)) suspect = "an io_uring with fixed buffers";
      return;
    }
    const bool harmless = S_ISCHR(status.stx_mode)
                              ? is_harmless_device(status.stx_rdev_major, status.stx_rdev_minor)
                              : is_harmless_name(name);
    if (!harmless) suspect = plain_ascii(std::string(name));
  }
};

bool overlap(const Region& region, const Block& block) {
  return region.begin < block.address + block.bytes && block.address < region.end;
}

// A scan says nothing of addresses that are not mapped.
Doubt inspect_mappings(pid_t pid, const Block& block) {
  const auto regions = procfs::regions_overlapping(pid, block.address, block.address + block.bytes);
  if (!regions) return "its process cannot be inspected";
  uint64_t covered = block.address;
  for (const Region& region : *regions) {
    if (region.shared || region.file.inode != 0) {
      return "its memory is shared or backed by a file, and so may have a second mapping";
    }
    if (region.begin <= covered) covered = region.end;
  }
  return covered < block.address + block.bytes ? "its process has unmapped its memory" : Doubt();
}

}  // namespace

Doubt inspect_process(pid_t pid, const std::vector<Block>& blocks) {
  Descriptors descriptors;
  const bool saw_descriptors = procfs::visit_descriptors(
      pid, [&](auto& path, auto& status) { descriptors.examine(path, status); });
  const auto shared = procfs::shared_regions(pid);
  const auto status = procfs::read(pid, "status");
  if (!saw_descriptors || !shared || !status) return "its process cannot be inspected";

  for (const Block& block : blocks) {
    if (Doubt doubt = inspect_mappings(pid, block)) return doubt;
  }
  if (descriptors.suspect) {
    return fmt::format("its process has {} open, which may pin pages", *descriptors.suspect);
  }
  // A ring lives on without its descriptor while it is mapped. A private mapping can submit
  // nothing.
  for (const Region& region : *shared) {
    if (region.name == kRing && !descriptors.rings.contains(region.file.inode)) {
      return "its process has an io_uring that cannot be inspected";
    }
  }
  if (!field_is_zero(*status, "\nVmPin:")) return "its process has pinned pages";
  return descriptors.has_kvm ? look_for_nested_vmx(pid, "/sys") : std::nullopt;
}

bool has_second_way_in(pid_t pid, const std::vector<Block>& blocks) {
  const auto maps = procfs::read(pid, "maps");
  if (!maps) return true;
  std::vector<FileId> backing, elsewhere;
  for (const Region& region : procfs::parse_maps(*maps)) {
    if (region.file.inode == 0) continue;
    const bool is_ram = std::ranges::any_of(blocks, [&](auto& in) { return overlap(region, in); });
    (is_ram ? backing : elsewhere).push_back(region.file);
  }
  if (backing.empty()) return false;
  const auto note = [&](auto&, auto& status) { elsewhere.push_back(FileId::of(status)); };
  return !procfs::visit_descriptors(pid, note) ||
         std::ranges::find_first_of(backing, elsewhere) != backing.end();
}

Doubt look_for_nested_vmx(pid_t pid, const Path& sysfs) {
  const Path parameter = sysfs / "module/kvm_intel/parameters/nested";
  if (!std::filesystem::exists(parameter) || is_one_of(procfs::first_line(parameter), {"N", "0"})) {
    return std::nullopt;
  }
  // With these, a page is held before any nested guest has run.
  const std::string command = procfs::read(pid, "cmdline").value_or("");
  for (const char* feature : {"hv-evmcs", "hv_evmcs", "hv-passthrough"}) {
    if (command.find(feature) != std::string::npos) {
      return fmt::format("its processor has {}, for nested VMX", feature);
    }
  }
  std::string counts;
  std::error_code unreadable;
  const Path guests = sysfs / "kernel/debug/kvm";
  for (const Path& guest : std::filesystem::directory_iterator(guests, unreadable)) {
    if (!guest.filename().string().starts_with(fmt::format("{}-", pid))) continue;
    for (const char* counter : {"nested_run", "guest_mode"}) {
      const std::string count = procfs::first_line(guest / counter);
      counts += count.empty() ? "?" : count;
    }
  }
  if (counts.empty() || counts.find('?') != std::string::npos) {
    return "it may use nested VMX: mount debugfs, or load kvm_intel with nested=0";
  }
  return counts.find_first_not_of('0') == std::string::npos ? Doubt() : "it uses nested VMX";
}

}  // namespace gangway::guest
