#include "libvirt/migration/job_anchor.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/error.h"
#include "libvirt/migration/notes.h"

namespace gangway::libvirt {
namespace {

constexpr char kExtension[] = ".anchor";

Path fifo_of(const std::string& uuid) { return Path(kBesideLibvirt) / (uuid + kExtension); }

// This fails if nobody reads the FIFO.
File open_for_writing(const std::string& uuid) {
  return File(::open(fifo_of(uuid).c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
}

// bash drops a line that it has read after its time was up. Any of the next ones will do.
bool tell_to_end(const File& fifo) {
  const std::string lines(64, '\n');
  return fifo && ::write(fifo.descriptor(), lines.data(), lines.size()) > 0;
}

// The shell has both ends of the FIFO, so it reads no end of file when this daemon dies.
pid_t start(const std::string& uuid, const File& fifo, int socket, pid_t qemu) {
  constexpr int kSocket = STDERR_FILENO + 1;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, fifo.descriptor(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, socket, kSocket);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, kSocket + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  const std::string script =
      fmt::format("until read -r -t 1 || [ ! -d /proc/{} ]; do :; done", qemu);
  const char* words[] = {"/bin/bash",      "--norc",     "-c",   script.c_str(),
                         "gangway-anchor", uuid.c_str(), nullptr};
  char* no_environment[] = {nullptr};
  pid_t child = 0;
  const int code = ::posix_spawn(&child, words[0], &actions, &attributes, const_cast<char**>(words),
                                 no_environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = code;
  if (code != 0) throw system_error("starting the anchor of its job");
  return child;
}

}  // namespace

JobAnchor::JobAnchor(const std::string& uuid, int socket, pid_t qemu) {
  end(uuid);
  const Path path = fifo_of(uuid);
  if (::mkfifo(path.c_str(), 0600) != 0) throw system_error("making " + path.string());
  fifo_ = File::open(path, O_RDWR);
  std::thread([child = start(uuid, fifo_, socket, qemu)] {
    while (::waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  }).detach();
}

// The path may be a later anchor's by now, so the FIFO stays until end().
JobAnchor::~JobAnchor() { tell_to_end(fifo_); }

bool JobAnchor::exists(const std::string& uuid) { return !!open_for_writing(uuid); }

bool JobAnchor::end(const std::string& uuid) {
  const bool has_ended = tell_to_end(open_for_writing(uuid));
  ::unlink(fifo_of(uuid).c_str());
  return has_ended;
}

}  // namespace gangway::libvirt
