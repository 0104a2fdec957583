#include "guest/evidence.h"

#include <fcntl.h>
#include <linux/major.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <sstream>

#include "base/error.h"
#include "guest/socket.h"

namespace gangway::guest {
namespace {

using procfs::FileId;

bool is_one_of(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::find(names, name) != names.end();
}

bool is_harmless_device(uint32_t major, uint32_t minor) {
  constexpr uint32_t kTunMinor = 200;
  constexpr uint32_t kNullMinor = 3;  // those below it are /dev/mem and /dev/kmem
  return (major == MEM_MAJOR && minor >= kNullMinor) || major == TTY_MAJOR ||
         major == TTYAUX_MAJOR || major == UNIX98_PTY_SLAVE_MAJOR ||
         (major == MISC_MAJOR && minor == kTunMinor);
}

// Returns what a descriptor is, unless it is of a kind that is known to pin no page beyond a read
// or write. So VFIO, vhost, RDMA, io_uring, XDP and KVM are all reported, and so is whatever the
// kernel gains next.
std::optional<std::string> describe_if_it_may_pin(const std::string& path,
                                                  const struct statx& status) {
  std::array<char, 256> text{};
  if (S_ISSOCK(status.stx_mode)) {
    if (::getxattr(path.c_str(), "system.sockprotoname", text.data(), text.size() - 1) < 0) {
      return errno == ENOENT ? std::nullopt : std::optional("a socket of an unknown kind");
    }
    if (is_one_of(text.data(),
                  {"UNIX", "UNIX-STREAM", "TCP", "TCPv6", "UDP", "UDPv6", "NETLINK"})) {
      return std::nullopt;
    }
    return fmt::format("a socket of the kind {}", text.data());
  }
  if (::readlink(path.c_str(), text.data(), text.size() - 1) < 0) return std::nullopt;  // closed
  const std::string_view name = text.data();
  const bool harmless = S_ISCHR(status.stx_mode)
                            ? is_harmless_device(status.stx_rdev_major, status.stx_rdev_minor)
                            : name.starts_with('/') || name.starts_with("pipe:") ||
                                  is_one_of(name, {"anon_inode:[eventfd]", "anon_inode:[eventpoll]",
                                                   "anon_inode:[signalfd]", "anon_inode:[timerfd]",
                                                   "anon_inode:[userfaultfd]", "anon_inode:[pidfd]",
                                                   "anon_inode:inotify"});
  return harmless ? std::nullopt : std::optional(printable(std::string(name)));
}

bool has_pinned_pages(const std::string& status) {
  constexpr std::string_view kField = "\nVmPin:";
  const size_t at = status.find(kField);
  uint64_t kibibytes = 1;
  if (at != std::string::npos) std::istringstream(status.substr(at + kField.size())) >> kibibytes;
  return kibibytes != 0;
}

// Descriptors come first, since a process may map the file and close it meanwhile.
bool holds(pid_t pid, const FileId& memory) {
  bool found = false;
  procfs::visit_descriptors(pid, [&](const std::string&, const struct statx& status) {
    found |= FileId::of(status) == memory;
  });
  return found || !procfs::mappings_of(memory, procfs::read(pid, "maps").value_or("")).empty();
}

// The kernel grants a write lease only if the file has been opened nowhere else, by anybody in any
// namespace. A mapping keeps its file open. Nothing if the kernel offers no leases.
std::optional<bool> is_open_elsewhere(const File& file) {
  ::fcntl(file.descriptor(), F_SETSIG, SIGURG);  // SIGIO would end this process
  if (::fcntl(file.descriptor(), F_SETLEASE, F_WRLCK) != 0) {
    return errno == EAGAIN ? std::optional(true) : std::nullopt;
  }
  ::fcntl(file.descriptor(), F_SETLEASE, F_UNLCK);
  return false;
}

Doubt search_processes(pid_t guest, const FileId& memory) {
  for (const pid_t pid : procfs::all_processes()) {
    if (pid == guest || pid == ::getpid() || !holds(pid, memory)) continue;
    // One that we were starting may have executed its program just now.
    if (procfs::shares_our_memory(pid) || !holds(pid, memory)) continue;
    return fmt::format("process {} shares its memory", pid);
  }
  return std::nullopt;
}

class OtherProcessWatch final : public AccessWatch {
 public:
  // The watch is set first, so that a process is seen either by it or by what follows.
  OtherProcessWatch(pid_t guest, const File& memory, Holders holders)
      : events_(::inotify_init1(IN_CLOEXEC)) {
    const std::string path = fmt::format("/proc/self/fd/{}", memory.descriptor());
    if (!events_ || ::inotify_add_watch(events_.descriptor(), path.c_str(), IN_OPEN) < 0) {
      doubt_ = system_error("watching who opens its memory").what();
      return;
    }
    const auto elsewhere = holders == Holders::kUnknown ? std::nullopt : is_open_elsewhere(memory);
    if (holders == Holders::kOnlyUs && elsewhere == false) return;
    doubt_ = search_processes(guest, FileId::of(memory));
    if (!doubt_ && elsewhere == true) doubt_ = "its memory file is open elsewhere";
  }

  // The events are never read, so the first of them stays.
  Doubt doubt() const override {
    if (doubt_) return doubt_;
    pollfd event{events_.descriptor(), POLLIN};
    return ::poll(&event, 1, 0) == 0 ? Doubt() : "its memory file was opened during the move";
  }

 private:
  const File events_;
  Doubt doubt_;
};

}  // namespace

Doubt ProcessInspector::inspect(const procfs::Mapping& tracked, Stage stage) {
  Doubt doubt;
  const auto examine = [&](const std::string& path, const struct statx& status) {
    if (FileId::of(status) == memory_) {
      doubt = "its process keeps a descriptor of its memory";
    } else if (const auto what = describe_if_it_may_pin(path, status)) {
      doubt = fmt::format("its process has {} open, which may pin pages", *what);
    }
  };
  const bool saw_descriptors = procfs::visit_descriptors(pid_, examine);
  const auto maps = procfs::read(pid_, "maps");
  const auto status = procfs::read(pid_, "status");
  if (!saw_descriptors || !maps || !status) return "its process cannot be inspected";

  std::vector<procfs::Mapping> others = procfs::mappings_of(memory_, *maps);
  if (std::erase(others, tracked) != 1)
    return "its process has changed the mapping that was tracked";
  if (!has_left_unused(others, stage)) return "its process has a second mapping of its memory";
  if (doubt) return doubt;
  // A ring lives on without its descriptor while it is mapped.
  if (maps->find("[io_uring]") != std::string::npos) return "its process has an io_uring";
  if (has_pinned_pages(*status)) return "its process has pinned pages";
  return std::nullopt;
}

bool ProcessInspector::may_bypass(const procfs::Mapping& tracked) {
  bool has_descriptor = false;
  const auto examine = [&](const std::string&, const struct statx& status) {
    has_descriptor |= FileId::of(status) == memory_;
  };
  if (!procfs::visit_descriptors(pid_, examine) || has_descriptor) return true;
  std::vector<procfs::Mapping> others =
      procfs::mappings_of(memory_, procfs::read(pid_, "maps").value_or(""));
  return std::erase(others, tracked) != 1 || !has_left_unused(others, Stage::kAfterLoading);
}

// Entries can be removed again, so until the device state is loaded there must be no fault at all.
bool ProcessInspector::has_left_unused(const std::vector<procfs::Mapping>& others, Stage stage) {
  if (stage == Stage::kHasRun) return others.empty();
  const auto faults = procfs::count_faults(pid_);
  if (!first_) first_ = {others, faults};
  if (others != first_->others) return false;
  if (others.empty()) return true;
  if (stage == Stage::kBeforeLoading && (!faults || faults != first_->faults)) return false;
  return std::ranges::none_of(others,
                              [&](auto& each) { return procfs::may_have_touched(pid_, each); });
}

std::unique_ptr<AccessWatch> watch_other_processes(pid_t guest, const File& memory,
                                                   Holders holders) {
  return std::make_unique<OtherProcessWatch>(guest, memory, holders);
}

}  // namespace gangway::guest
