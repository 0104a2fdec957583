#include "libvirt/connection/spare_threads.h"

#include <sys/resource.h>

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/units.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kIdleThreadLife = 5s;

struct Mailbox {
  std::condition_variable changed;
  std::function<void()> work;
};

struct IdleThreads {
  std::mutex mutex;                                              // for the mailboxes too
  std::map<int, std::vector<std::shared_ptr<Mailbox>>> by_nice;  // the latest last
};

IdleThreads& idle() {
  static auto* threads = new IdleThreads;  // they may outlive the statics
  return *threads;
}

void serve(int nice, std::function<void()> work) {
  const auto mailbox = std::make_shared<Mailbox>();
  while (work) {
    std::exchange(work, nullptr)();
    std::unique_lock lock(idle().mutex);
    idle().by_nice[nice].push_back(mailbox);
    if (!mailbox->changed.wait_for(lock, kIdleThreadLife, [&] { return !!mailbox->work; }))
      std::erase(idle().by_nice[nice], mailbox);
    work = std::exchange(mailbox->work, nullptr);
  }
}

}  // namespace

void start_on_spare_thread(std::function<void()> work) {
  const int nice = ::getpriority(PRIO_PROCESS, 0);  // on Linux, the calling thread's
  std::unique_lock lock(idle().mutex);
  auto& waiting = idle().by_nice[nice];
  if (waiting.empty()) {
    lock.unlock();
    return std::thread(serve, nice, std::move(work)).detach();
  }
  const std::shared_ptr<Mailbox> mailbox = std::move(waiting.back());
  waiting.pop_back();
  mailbox->work = std::move(work);
  lock.unlock();
  mailbox->changed.notify_one();
}

}  // namespace gangway::libvirt
