#include "libvirt/migration/read_only_mounts.h"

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
#include <thread>

#include "guest/process/procfs.h"
#include "libvirt/connection/status.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kStorageTimeout = 2s;
constexpr unsigned kFlags = MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOEXEC;

// libvirtd may have mounts of its own. If it is down, this thread stays with the host's.
void enter_libvirtds_mounts() {
  const Path process = "/proc/" + guest::procfs::first_line(Path(kStateDirectory) / "driver.pid");
  if (guest::procfs::first_line(process / "comm").find("virt") == std::string::npos) return;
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

// The files that were no mount points before these were added, with their inodes. A daemon that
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

// The guest has written to the file, so a read-only mount there is one of these.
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

struct ReadOnlyMounts::State {
  const Path owners;
  const Path mounts;  // it has the Mounts, and exists while one may
  std::atomic<bool> is_wanted = false;
  std::mutex mutex;  // for the mounts
};

ReadOnlyMounts::ReadOnlyMounts(const Path& notes)
    : state_(std::make_shared<State>(notes / kOwnersAtSource, notes / "mounts")) {}

void ReadOnlyMounts::add() const {
  if (OwnerLock(state_->owners).has_files() && std::ofstream(state_->mounts, std::ios::app))
    set(true);
}

void ReadOnlyMounts::remove() const {
  if (::access(state_->mounts.c_str(), F_OK) == 0) set(false);
}

// A thread that is late does what is wanted by then. It is used for nothing else, since it
// changes its namespace.
void ReadOnlyMounts::set(bool is_wanted) const {
  state_->is_wanted = is_wanted;
  std::packaged_task<void()> change([state = state_, paths = OwnerLock(state_->owners).paths()] {
    const std::lock_guard lock(state->mutex);
    const File notes(::open(state->mounts.parent_path().c_str(), O_PATH | O_CLOEXEC));
    const Mounts listed = read_mounts(state->mounts);
    std::ofstream lines(state->mounts, std::ios::app);
    enter_libvirtds_mounts();
    for (const Path& path : paths) {
      const bool is_wanted = state->is_wanted;
      if (const Mount mount = mount_at(path); is_wanted && !mount.exists)
        lines << path << ' ' << mount.inode << '\n' << std::flush;
      set_read_only(path, is_wanted);
      if (!is_wanted) unmount_if_listed(path, listed);
    }
    if (!state->is_wanted) ::unlinkat(notes.descriptor(), state->mounts.filename().c_str(), 0);
  });
  const std::future<void> changed = change.get_future();
  std::thread(std::move(change)).detach();
  changed.wait_for(kStorageTimeout);
}

}  // namespace gangway::libvirt
