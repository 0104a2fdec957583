#include "libvirt/storage/other_writers.h"

#include <fcntl.h>
#include <sys/fanotify.h>
#include <unistd.h>

#include <array>
#include <set>

#include "base/names.h"
#include "libvirt/connection/spare_threads.h"

namespace gangway::libvirt {

namespace procfs = guest::procfs;

// virtlockd opens each disk for writing, but only to lock it. An upgrade deletes its program.
static bool is_lock_manager(pid_t process) {
  std::error_code ended;
  const Path program = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", process), ended);
  return program == "/usr/sbin/virtlockd" || program == "/usr/sbin/virtlockd (deleted)";
}

OtherWriters::OtherWriters(const File& file, Path path, pid_t qemu)
    : path_(std::move(path)),
      qemu_(qemu),
      events_(::fanotify_init(FAN_CLASS_NOTIF | FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC)) {
  struct statx status{};
  if (!events_ || ::statx(file.descriptor(), "", AT_EMPTY_PATH, STATX_INO, &status) != 0 ||
      ::fanotify_mark(events_.descriptor(), FAN_MARK_ADD, FAN_OPEN | FAN_MODIFY | FAN_CLOSE_WRITE,
                      file.descriptor(), nullptr) != 0) {
    throw system_error(fmt::format("watching {:.200} with fanotify", path_.string()));
  }
  id_ = procfs::FileId::of(status);
  if (qemu_ != 0 && !can_write(qemu_))
    throw Error(Error::kConflict, "QEMU writes to another file than {:.200}", path_.string());
  for (const pid_t process : procfs::all_processes()) {
    if (process != qemu_ && process != ::getpid() && can_write(process) &&
        !is_lock_manager(process))
      throw written_by(process);
  }
}

bool OtherWriters::can_write(pid_t process) const {
  namespace fs = std::filesystem;
  bool writes = false;
  procfs::visit_descriptors(process, [&](const std::string& link, const struct statx& status) {
    if (procfs::FileId::of(status) != id_) return;
    std::error_code closed;
    const fs::perms mode = fs::symlink_status(link, closed).permissions();
    writes |= !closed && (mode & fs::perms::owner_write) != fs::perms::none;
  });
  const auto is_writable = [&](const procfs::Region& region) {
    return region.file == id_ && region.shared && region.writable;
  };
  return writes || std::ranges::any_of(
                       procfs::parse_maps(procfs::read(process, "maps").value_or("")), is_writable);
}

Error OtherWriters::written_by(pid_t process) const {
  const std::string name = procfs::first_line(fmt::format("/proc/{}/comm", process));
  return {Error::kConflict, "another program ({}) writes to {:.200}, or has it open for that",
          name.empty() ? fmt::format("process {}", process) : plain_ascii(name), path_.string()};
}

// One that closes the file before it is looked at leaves an event, so this ends with the events.
void OtherWriters::check() {
  constexpr int kMaxReads = 256;
  for (int reads = 0; reads < kMaxReads; ++reads) {
    std::set<pid_t> openers;
    std::array<fanotify_event_metadata, 64> events{};
    const ssize_t bytes = ::read(events_.descriptor(), events.data(), sizeof events);
    if (bytes < 0 && errno != EAGAIN) throw system_error("watching " + path_.string());
    std::optional<pid_t> writer;
    const size_t count = std::max<ssize_t>(bytes, 0) / sizeof events[0];
    for (const fanotify_event_metadata& event : std::span(events).first(count)) {
      const File opened(event.fd);
      if ((qemu_ != 0 && event.pid == qemu_) || event.pid == ::getpid()) continue;
      if ((event.mask & FAN_MODIFY) == 0 && is_lock_manager(event.pid)) continue;
      if (event.mask != FAN_OPEN) writer = event.pid;  // also if events were lost
      openers.insert(event.pid);
    }
    if (writer) throw written_by(*writer);
    for (const pid_t process : openers) {
      if (can_write(process)) throw written_by(process);
    }
    if (openers.empty() && count < events.size()) return;
  }
  throw Error(Error::kConflict, "other programs keep opening {:.200}", path_.string());
}

// The kernel merges one process's events, so this one's own writes leave only one.
std::function<void()> watch_own_copy(const File& file, const Path& path) {
  // To close it takes milliseconds.
  const std::shared_ptr<File> events(
      new File(::fanotify_init(FAN_CLASS_NOTIF | FAN_CLOEXEC | FAN_NONBLOCK, O_RDONLY | O_CLOEXEC)),
      [](File* last) { start_on_spare_thread([last] { delete last; }); });
  if (!*events || ::fanotify_mark(events->descriptor(), FAN_MARK_ADD, FAN_MODIFY, file.descriptor(),
                                  nullptr) != 0) {
    throw system_error(fmt::format("watching {:.200} with fanotify", path.string()));
  }
  return [events, path] {
    fanotify_event_metadata event{};
    while (::read(events->descriptor(), &event, sizeof event) > 0) {
      const File opened(event.fd);
      if (event.pid == ::getpid()) continue;
      throw Error(Error::kConflict, "another program has written to the copy of {:.200}",
                  path.string());
    }
    if (errno != EAGAIN) throw system_error("watching " + path.string());
  };
}

}  // namespace gangway::libvirt
