#include "guest/libvirt/shield.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <map>
#include <sstream>
#include <thread>

#include "guest/libvirt/hold.h"
#include "guest/libvirt/obstacles.h"
#include "guest/libvirt/owners.h"
#include "guest/process/procfs.h"

namespace gangway::guest::libvirt {
namespace {

constexpr Duration kStorageTimeout = 2s;
constexpr char kMark[] = "shielded";
constexpr char kMountsExtension[] = ".mounts";

// Only the first is needed. The others mean nothing for an image, and tell a shield from any mount
// of an administrator's.
constexpr unsigned kFlags = MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOEXEC | MS_NOSYMFOLLOW;
bool has_those_flags(const std::string& options) {
  return options.starts_with("ro,nosuid,nodev,noexec,") &&
         absl::StrContains(options, ",nosymfollow");
}

// libvirtd may have mounts of its own. If it is down, this thread stays with the host's.
void enter_libvirtds_mounts() {
  const Path process = "/proc/" + procfs::first_line(Path(kStateDirectory) / "driver.pid");
  if (procfs::first_line(process / "comm").find("virt") == std::string::npos) return;
  const File mounts(::open((process / "ns/mnt").c_str(), O_RDONLY | O_CLOEXEC));
  if (mounts && ::unshare(CLONE_FS) == 0) ::setns(mounts.descriptor(), CLONE_NEWNS);
}

struct Mount {
  bool exists = false;
  uint64_t inode = 0;
};

Mount mount_at(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return {};
  return {(status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0, status.stx_ino};
}

// The files that were no mount points before a shield was raised, with their inodes. A daemon that
// dies as it makes a mount may leave that writable, and then only this list tells whose it is.
using Mounts = std::map<Path, uint64_t>;

Mounts read_mounts(const Path& list) {
  Mounts mounts;
  std::ifstream lines(list);
  uint64_t inode = 0;
  for (Path path; lines >> path >> inode;) mounts[path] = inode;
  return mounts;
}

void unmount_if_listed(const Path& path, const Mounts& listed) {
  if (!listed.contains(path)) return;
  const Mount mount = mount_at(path);
  if (mount.exists && mount.inode == listed.at(path)) ::umount2(path.c_str(), MNT_DETACH);
}

// The guest has written to the file, so a read-only mount there is the shield.
void set_read_only(const Path& path, bool is_wanted) {
  const char* file = path.c_str();
  struct statvfs status{};
  if (::statvfs(file, &status) != 0 || ((status.f_flag & ST_RDONLY) != 0) == is_wanted) return;
  if (is_wanted) {
    const bool is_bound = ::mount(file, file, nullptr, MS_BIND, nullptr) == 0;
    if (is_bound && ::mount(nullptr, file, nullptr, MS_REMOUNT | MS_BIND | kFlags, nullptr) == 0)
      return;
    spdlog::warn("{}; if its paused copy here dies, the guest's writes may fail for a while",
                 system_error("mounting " + path.string() + " read-only").what());
    if (!is_bound) return;
  }
  if (::umount2(file, MNT_DETACH) != 0)
    spdlog::error("{}", system_error("unmounting " + path.string()).what());
}

}  // namespace

struct Shield::State {
  const Path list;
  const Path mark;           // it exists while a mount may
  const std::string mounts;  // the name of its Mounts, which are beside libvirt's state
  std::atomic<bool> is_wanted = false;
  std::mutex mutex;  // for the mounts
};

Shield::Shield(const Path& directory)
    : state_(std::make_shared<State>(directory / kOwnersAtSource, directory / kMark,
                                     directory.filename().string() + kMountsExtension)) {}

void Shield::raise() const {
  if (Owners(state_->list).has_files() && std::ofstream(state_->mark, std::ios::app)) set(true);
}

void Shield::lower() const {
  if (::access(state_->mark.c_str(), F_OK) == 0) set(false);
}

void Shield::lower_forgotten(const Path& run_dir) {
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(run_dir, missing)) {
    if (::access((entry.path() / kMark).c_str(), F_OK) == 0) return;  // so nothing was lost
  }
  Mounts listed;
  for (const Path& list : forgotten_notes(run_dir, kMountsExtension)) {
    listed.merge(read_mounts(list));
    ::unlink(list.c_str());
  }
  std::packaged_task task([listed] {
    enter_libvirtds_mounts();
    std::vector<std::string> points;
    std::ifstream mounts("/proc/thread-self/mountinfo");
    for (std::string line; std::getline(mounts, line);) {
      std::string skipped, point, options;
      std::istringstream(line) >> skipped >> skipped >> skipped >> skipped >> point >> options;
      if (has_those_flags(options) && absl::CUnescape(point, &point)) points.push_back(point);
    }
    for (const std::string& point : points) {
      if (std::error_code gone; !std::filesystem::is_regular_file(point, gone)) continue;
      spdlog::warn("unmounting {}, which a move has left read-only", point);
      set_read_only(point, false);
    }
    for (const auto& [path, inode] : listed) unmount_if_listed(path, listed);
  });
  const std::future<void> done = task.get_future();
  std::thread(std::move(task)).detach();
  done.wait_for(kStorageTimeout);
}

// A thread that is late does what is wanted by then.
void Shield::set(bool is_wanted) const {
  state_->is_wanted = is_wanted;
  std::packaged_task task([state = state_, paths = Owners(state_->list).paths()] {
    const std::lock_guard lock(state->mutex);
    const File directory(::open(state->mark.parent_path().c_str(), O_PATH | O_CLOEXEC));
    const Path list = make_path_beside_libvirt(state->mounts);
    const File beside(::open(kBesideLibvirt, O_PATH | O_CLOEXEC));
    const Mounts listed = read_mounts(list);
    std::ofstream lines(list, std::ios::app);
    enter_libvirtds_mounts();
    for (const Path& path : paths) {
      const bool is_wanted = state->is_wanted;
      if (const Mount mount = mount_at(path); is_wanted && !mount.exists)
        lines << path << ' ' << mount.inode << '\n' << std::flush;
      set_read_only(path, is_wanted);
      if (!is_wanted) unmount_if_listed(path, listed);
    }
    if (state->is_wanted) return;
    ::unlinkat(beside.descriptor(), state->mounts.c_str(), 0);
    ::unlinkat(directory.descriptor(), state->mark.filename().c_str(), 0);
  });
  const std::future<void> done = task.get_future();
  std::thread(std::move(task)).detach();
  done.wait_for(kStorageTimeout);
}

}  // namespace gangway::guest::libvirt
