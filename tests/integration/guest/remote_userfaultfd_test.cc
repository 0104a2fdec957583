#include "guest/process/remote_userfaultfd.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <future>

#include "guest/process/procfs.h"
#include "integration/guest/fixture.h"

namespace gangway::guest {
namespace {

struct Counts {
  std::atomic<uint64_t> calls, signals_sent, signals_received;
};
Counts* counts;

// Returns whether a system call gave the right answer, and kept the registers, the flags and the
// red zone.
bool call_comes_back_intact(const timespec* sleep) {
  uint64_t result = SYS_nanosleep, stacked = 0;
  auto first = reinterpret_cast<uintptr_t>(sleep);
  bool carry = false;
  asm volatile(
      "sub $256, %%rsp; movq $77, -128(%%rsp); stc; syscall; setc %[carry];"
      "mov -128(%%rsp), %[stacked]; add $256, %%rsp"
      : "+a"(result), "+D"(first), [carry] "=&r"(carry), [stacked] "=&r"(stacked)
      : "S"(0)
      : "rcx", "r11", "memory", "cc");
  return (result == 0 || result == static_cast<uint64_t>(-EINTR)) &&
         first == reinterpret_cast<uintptr_t>(sleep) && carry && stacked == 77;
}

// A process that exits if any of its calls goes wrong, while it is sent signals that queue.
class Injection : public testing::Test {
 protected:
  Injection() {
    counts =
        new (::mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
            Counts;
    ::signal(SIGRTMIN, [](int) { counts->signals_received += ::getppid() > 0; });
    const pid_t pid = ::fork();
    while (pid == 0) {
      const timespec sleep{0, static_cast<long>(++counts->calls % 4) * 50'000};
      if (!call_comes_back_intact(&sleep)) ::_exit(1);
    }
    victim_ = Process::open(pid);
  }
  ~Injection() override {
    victim_->kill();
    ::waitpid(victim_->pid(), nullptr, 0);
    ::signal(SIGRTMIN, SIG_DFL);
  }

  void send_signal() { counts->signals_sent += ::sigqueue(victim_->pid(), SIGRTMIN, {}) == 0; }

  size_t count_descriptors() const {
    return std::ranges::distance(
        std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", victim_->pid())));
  }

  void expect_unharmed(size_t descriptors) const {
    const uint64_t calls = counts->calls;
    ASSERT_TRUE(eventually([&] { return counts->calls > calls + 1 || !victim_->is_alive(); }));
    ASSERT_TRUE(victim_->is_alive());
    EXPECT_EQ(count_descriptors(), descriptors);
#if !__has_feature(thread_sanitizer)  // it puts handlers off, and merges the signals that wait
    EXPECT_EQ(counts->signals_received, counts->signals_sent);
#endif
  }

  std::optional<Process> victim_;
};

TEST_F(Injection, ADaemonThatIsKilledAtAnyMomentHarmsNothing) {
  const size_t descriptors = count_descriptors();
  int killed_while_tracing = 0;
  for (int kill = 0; kill < 500 || (killed_while_tracing < 100 && kill < 5000); ++kill) {
    const pid_t daemon = ::fork();
    while (daemon == 0) {
      try {
        make_userfaultfd_in(*victim_);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next test looks at that
      }
    }
    for (int signal = 0; signal < kill % 16; ++signal) {
      std::this_thread::sleep_for(kill % 97 * 2us);
      send_signal();
    }
    const std::string status = procfs::read(victim_->pid(), "status").value();
    ::kill(daemon, SIGKILL);
    ::waitpid(daemon, nullptr, 0);
    killed_while_tracing += status.find("TracerPid:\t0") == std::string::npos;
    ASSERT_NO_FATAL_FAILURE(expect_unharmed(descriptors)) << "after " << kill << " kills";
  }
  EXPECT_GT(killed_while_tracing, 0);
}

TEST_F(Injection, GivesADescriptorThatTheProcessDoesNotKeep) {
  const size_t descriptors = count_descriptors();
  for (int i = 0; i < 100; ++i) {
    send_signal();
    const File faults = make_userfaultfd_in(*victim_);
    EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", faults.descriptor())),
              "anon_inode:[userfaultfd]");
  }
  expect_unharmed(descriptors);
}

// The caller next looks for foreign descriptors in the process. A seccomp filter holds the process
// in its close() here, as a busy machine might.
TEST(HeldInjection, ReturnsOnlyWhenTheProcessHasClosedItsDescriptor) {
  long listener = -1;
  pid_t pid = -1;
  std::thread([&] {  // the filter ends with this thread, except in its child
    std::array<sock_filter, 4> rules = {
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{rules.size(), rules.data()};
    ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    listener =
        ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter);
    if (listener >= 0) pid = ::fork();
    while (pid == 0) ::usleep(1000);
  })
      .join();
  if (listener < 0) GTEST_SKIP() << "seccomp is refused here";
  const File calls(static_cast<int>(listener));
  std::optional<Process> victim = Process::open(pid);

  auto faults = std::async(std::launch::async, [&] { return make_userfaultfd_in(*victim); });
  pollfd closing{.fd = calls.descriptor(), .events = POLLIN};
  seccomp_notif call{};
  EXPECT_TRUE(::poll(&closing, 1, 60'000) == 1 &&
              ::ioctl(calls.descriptor(), SECCOMP_IOCTL_NOTIF_RECV, &call) == 0);
  EXPECT_EQ(faults.wait_for(50ms), std::future_status::timeout);
  seccomp_notif_resp go_on{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ::ioctl(calls.descriptor(), SECCOMP_IOCTL_NOTIF_SEND, &go_on);
  EXPECT_NO_THROW(faults.get());
  victim->kill();
  ::waitpid(pid, nullptr, 0);
}

TEST_F(Injection, LeavesAStoppedProcessStopped) {
  const size_t descriptors = count_descriptors();
  ::kill(victim_->pid(), SIGSTOP);
  ::waitpid(victim_->pid(), nullptr, WUNTRACED);
  const uint64_t calls = counts->calls;
  EXPECT_THROW(make_userfaultfd_in(*victim_), Error);
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(counts->calls, calls);
  ::kill(victim_->pid(), SIGCONT);
  expect_unharmed(descriptors);
}

}  // namespace
}  // namespace gangway::guest
