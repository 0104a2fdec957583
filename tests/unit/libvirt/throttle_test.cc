#include "libvirt/qemu/throttle.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/process/procfs.h"

namespace gangway::libvirt {
namespace {

bool eventually(const std::function<bool()>& condition) {
  for (const Time deadline = now() + 60s; now() < deadline; std::this_thread::sleep_for(1ms)) {
    if (condition()) return true;
  }
  return false;
}

pid_t start_child(const std::function<void()>& body) {
  const pid_t child = ::fork();
  if (child != 0) return child;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  body();
  for (;;) ::pause();
}

// The guest is a process whose only thread has the name of a processor's.
class Throttling : public testing::Test {
 protected:
  Throttling() {
    eventually([&] { return status().find("CPU 0") != std::string::npos; });
  }
  ~Throttling() override {
    guest_.kill();
    ::waitpid(guest_.pid(), nullptr, 0);
  }

  std::string status() const { return guest::procfs::read(guest_.pid(), "status").value_or(""); }
  bool is_held() const { return status().find("(tracing stop)") != std::string::npos; }
  // For many of a throttle's periods.
  bool stays_free() const {
    for (int look = 0; look < 100; ++look, std::this_thread::sleep_for(1ms)) {
      if (status().find("TracerPid:\t0") == std::string::npos) return false;
    }
    return !is_held();
  }

  const guest::Process guest_ = guest::Process::open(start_child([] {
                                  ::prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
                                  ::prctl(PR_SET_NAME, "CPU 0/KVM");
                                })).value();
};

TEST_F(Throttling, EndsWhenToldToOrWhenItIsNotRenewed) {
  Throttle throttle(guest_);
  for (const bool told : {true, false}) {
    EXPECT_TRUE(eventually([&] { return throttle.set(0.99, now() + 2s), is_held(); }));
    if (told) throttle.set(0);
    EXPECT_TRUE(told ? stays_free() : eventually([&] { return stays_free(); }));
  }
}

TEST_F(Throttling, EndsWithTheDaemon) {
  const pid_t daemon = start_child([&] {
    for (Throttle throttle(guest_);; std::this_thread::sleep_for(100ms))
      throttle.set(0.99, now() + 2s);
  });
  EXPECT_TRUE(eventually([&] { return is_held(); }));
  ::kill(daemon, SIGKILL);
  ::waitpid(daemon, nullptr, 0);
  EXPECT_TRUE(eventually([&] { return stays_free(); }));
}

TEST_F(Throttling, EndsThoughWhoeverHoldsTheGuestIsStopped) {
  const pid_t daemon = start_child([&] {
    ::setpgid(0, 0);
    for (Throttle throttle(guest_);; std::this_thread::sleep_for(100ms))
      throttle.set(0.99, now() + 2s);
  });
  EXPECT_TRUE(eventually([&] { return is_held(); }));
  ::kill(-daemon, SIGSTOP);
  EXPECT_TRUE(eventually([&] { return stays_free(); }));
  ::kill(-daemon, SIGCONT);
  EXPECT_TRUE(eventually([&] { return is_held(); }));
  ::kill(daemon, SIGKILL);
  ::waitpid(daemon, nullptr, 0);
}

// Or else a guest that is held for 99% of the time runs for a tenth of it, on a busy host.
TEST_F(Throttling, TakesItsCoreFromAGuestInAnyGroup) {
  bool is_allowed = false;
  std::thread([&] {
    const sched_param lowest{.sched_priority = 1};
    is_allowed = ::pthread_setschedparam(::pthread_self(), SCHED_FIFO, &lowest) == 0;
  }).join();
  if (!is_allowed) GTEST_SKIP() << "no process may have a real-time priority here";
  Throttle throttle(guest_);
  EXPECT_TRUE(eventually([&] {
    throttle.set(0.99, now() + 2s);
    constexpr std::string_view kField = "TracerPid:";
    const std::string text = status();
    const pid_t tracer = std::stoi(text.substr(text.find(kField) + kField.size()));
    return tracer != 0 && ::sched_getscheduler(tracer) == SCHED_FIFO;
  }));
}

TEST(Throttle, SaysSoIfItFindsNoProcessor) {
  Throttle throttle(guest::Process::open(::getpid()).value());
  EXPECT_THAT([&] { throttle.set(0.5, now() + 1min); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("cannot be throttled")));
}

}  // namespace
}  // namespace gangway::libvirt
