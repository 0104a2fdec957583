// gangway-slow-sync FLAG PROGRAM [ARGUMENT...]
//
// Runs a program. While the file FLAG exists, each fsync and fdatasync of that program, and of all
// that it starts, takes a second longer, or as many milliseconds as FLAG says. That is the lab's
// fault `slow-disk`. A seccomp filter hands those calls to a supervising process, so it works for
// static programs too, such as etcd.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdio>
#include <fstream>
#include <map>

namespace {

using Clock = std::chrono::steady_clock;

std::chrono::milliseconds delay_of(const char* flag) {
  std::ifstream file(flag);
  if (!file) return {};
  int milliseconds = 0;
  return std::chrono::milliseconds(file >> milliseconds ? milliseconds : 1000);
}

int listen_for_syncs() {
  sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
  };
  const sock_fprog filter{std::size(rules), rules};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                  SECCOMP_FILTER_FLAG_NEW_LISTENER |
                                      SECCOMP_FILTER_FLAG_SPEC_ALLOW |
                                      SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV,
                                  &filter));
}

// Returns when no process has the filter any longer.
void supervise(int listener, const char* flag) {
  std::multimap<Clock::time_point, __u64> held;  // calls, by when they may go on
  for (;;) {
    pollfd event{listener, POLLIN};
    poll(&event, 1, held.empty() ? -1 : 5);
    if ((event.revents & POLLHUP) != 0) return;
    seccomp_notif call{};
    if ((event.revents & POLLIN) != 0 && ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) == 0) {
      held.emplace(Clock::now() + delay_of(flag), call.id);
    }
    for (; !held.empty() && held.begin()->first <= Clock::now(); held.erase(held.begin())) {
      seccomp_notif_resp reply{.id = held.begin()->second,
                               .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
    }
  }
}

// The supervisor is an orphan, so that the program has no child that it did not start. It is made
// before the filter, which it must not have, and takes the listener from this process.
bool start_supervisor(const char* flag) {
  int ask[2], done[2];
  if (pipe(ask) != 0 || pipe(done) != 0) return false;
  const auto program = static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0));
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY, 0, 0, 0);
  if (fork() == 0) {
    int theirs = -1;
    close(ask[1]);
    if (fork() != 0 || read(ask[0], &theirs, sizeof theirs) <= 0) _exit(0);
    const auto listener = static_cast<int>(syscall(SYS_pidfd_getfd, program, theirs, 0));
    if (listener >= 0 && write(done[1], "", 1) == 1) supervise(listener, flag);
    _exit(0);
  }
  wait(nullptr);
  close(done[1]);
  const int listener = listen_for_syncs();
  char taken = 0;
  const bool started = listener >= 0 && write(ask[1], &listener, sizeof listener) > 0 &&
                       read(done[0], &taken, 1) == 1;
  prctl(PR_SET_PTRACER, 0, 0, 0, 0);
  for (const int descriptor : {ask[0], ask[1], done[0], listener}) close(descriptor);
  return started;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) {
    std::fputs("usage: gangway-slow-sync FLAG PROGRAM [ARGUMENT...]\n", stderr);
    return 2;
  }
  if (start_supervisor(argv[1])) execvp(argv[2], argv + 2);
  std::perror("gangway-slow-sync");
  return 1;
}
