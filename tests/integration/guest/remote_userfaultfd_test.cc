#include "guest/process/remote_userfaultfd.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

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
    EXPECT_EQ(counts->signals_received, counts->signals_sent);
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

// The caller next looks for foreign descriptors in the process. The process shares this thread's
// core at a lower priority, so it gets no turn between the two.
TEST_F(Injection, TheProcessHasClosedItsDescriptorWhenTheCallReturns) {
  cpu_set_t all, one;
  ASSERT_EQ(::sched_getaffinity(0, sizeof all, &all), 0);
  CPU_ZERO(&one);
  CPU_SET(::sched_getcpu(), &one);
  ASSERT_EQ(::sched_setaffinity(0, sizeof one, &one), 0);
  ASSERT_EQ(::sched_setaffinity(victim_->pid(), sizeof one, &one), 0);
  const sched_param real_time{1}, ordinary{};
  ::sched_setscheduler(0, SCHED_FIFO, &real_time);  // without root the order is left to chance
  const size_t descriptors = count_descriptors();
  for (int i = 0; i < 50; ++i) {
    const File faults = make_userfaultfd_in(*victim_);
    EXPECT_EQ(count_descriptors(), descriptors);
  }
  ::sched_setscheduler(0, SCHED_OTHER, &ordinary);
  ::sched_setaffinity(0, sizeof all, &all);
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
