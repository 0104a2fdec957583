#include "libvirt/migration/lasting_shell.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"
#include "libvirt/connection/spare_threads.h"

namespace gangway::libvirt {

File start_lasting_shell(const std::string& script, const std::vector<std::string>& words,
                         int input, int kept) {
  constexpr int kLifeline = STDERR_FILENO + 1, kProgram = kLifeline + 1, kKept = kProgram + 1;
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    throw system_error("starting " + words.front());
  File ours(ends[0]);
  const File its(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, its.descriptor(), kLifeline);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, kProgram, "/proc/self/exe", O_PATH, 0);
  if (kept >= 0) posix_spawn_file_actions_adddup2(&actions, kept, kKept);
  posix_spawn_file_actions_addclosefrom_np(&actions, kept >= 0 ? kKept + 1 : kKept);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::vector<const char*> all{"/bin/bash", "--norc", "-c", script.c_str()};
  for (const std::string& word : words) all.push_back(word.c_str());
  all.push_back(nullptr);
  char* no_environment[] = {nullptr};
  pid_t child = 0;
  const int code = ::posix_spawn(&child, all[0], &actions, &attributes,
                                 const_cast<char**>(all.data()), no_environment);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = code;
  if (code != 0) throw system_error("starting " + words.front());
  start_on_spare_thread([child] {
    while (::waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
  });
  return ours;
}

}  // namespace gangway::libvirt
