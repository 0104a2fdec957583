#include "guest/libvirt/shield.h"

#include <fcntl.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <thread>

#include "guest/libvirt/obstacles.h"
#include "guest/libvirt/owners.h"
#include "guest/process/procfs.h"

namespace gangway::guest::libvirt {
namespace {

constexpr Duration kStorageTimeout = 2s;

// libvirtd may have mounts of its own. If it is down, this thread stays with the host's.
void enter_libvirtds_mounts() {
  const Path process = "/proc/" + procfs::first_line(Path(kStateDirectory) / "driver.pid");
  if (procfs::first_line(process / "comm").find("virt") == std::string::npos) return;
  const File mounts(::open((process / "ns/mnt").c_str(), O_RDONLY | O_CLOEXEC));
  if (mounts && ::unshare(CLONE_FS) == 0) ::setns(mounts.descriptor(), CLONE_NEWNS);
}

// The guest has written to the file, so a read-only mount there is the shield.
void set_read_only(const Path& path, bool is_wanted) {
  const char* file = path.c_str();
  struct statvfs status{};
  if (::statvfs(file, &status) != 0 || ((status.f_flag & ST_RDONLY) != 0) == is_wanted) return;
  if (is_wanted) {
    const bool is_bound = ::mount(file, file, nullptr, MS_BIND, nullptr) == 0;
    if (is_bound && ::mount(nullptr, file, nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr) == 0)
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
  const Path mark;  // it exists while a mount may
  std::atomic<bool> is_wanted = false;
  std::mutex mutex;  // for the mounts
};

Shield::Shield(const Path& directory)
    : state_(std::make_shared<State>(directory / kOwnersAtSource, directory / "shielded")) {}

void Shield::raise() const {
  if (Owners(state_->list).has_files() && std::ofstream(state_->mark)) set(true);
}

void Shield::lower() const {
  if (::access(state_->mark.c_str(), F_OK) == 0) set(false);
}

// A thread that is late does what is wanted by then.
void Shield::set(bool is_wanted) const {
  state_->is_wanted = is_wanted;
  std::packaged_task task([state = state_, paths = Owners(state_->list).paths()] {
    const std::lock_guard lock(state->mutex);
    const File directory(::open(state->mark.parent_path().c_str(), O_PATH | O_CLOEXEC));
    enter_libvirtds_mounts();
    for (const Path& path : paths) set_read_only(path, state->is_wanted);
    if (!state->is_wanted) ::unlinkat(directory.descriptor(), state->mark.filename().c_str(), 0);
  });
  const std::future<void> done = task.get_future();
  std::thread(std::move(task)).detach();
  done.wait_for(kStorageTimeout);
}

}  // namespace gangway::guest::libvirt
