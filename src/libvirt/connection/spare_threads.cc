#include "libvirt/connection/spare_threads.h"

#include <sys/resource.h>
#include <sys/stat.h>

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

// What a new thread would inherit from the caller: its nice value and its mount namespace.
using Kind = std::pair<int, ino_t>;

Kind kind_of_this_thread() {
  struct stat mounts{};
  ::stat("/proc/thread-self/ns/mnt", &mounts);
  return {::getpriority(PRIO_PROCESS, 0), mounts.st_ino};
}

struct Mailbox {
  std::condition_variable changed;
  std::function<void()> work;
};

struct IdleThreads {
  std::mutex mutex;                                               // for the mailboxes too
  std::map<Kind, std::vector<std::shared_ptr<Mailbox>>> by_kind;  // the latest last
};

IdleThreads& idle() {
  static auto* threads = new IdleThreads;  // they may outlive the statics
  return *threads;
}

void serve(Kind kind, std::function<void()> work) {
  const auto mailbox = std::make_shared<Mailbox>();
  while (work) {
    std::exchange(work, nullptr)();
    std::unique_lock lock(idle().mutex);
    idle().by_kind[kind].push_back(mailbox);
    if (!mailbox->changed.wait_for(lock, kIdleThreadLife, [&] { return !!mailbox->work; }))
      std::erase(idle().by_kind[kind], mailbox);
    work = std::exchange(mailbox->work, nullptr);
  }
}

}  // namespace

void start_on_spare_thread(std::function<void()> work) {
  const Kind kind = kind_of_this_thread();
  std::unique_lock lock(idle().mutex);
  auto& waiting = idle().by_kind[kind];
  if (waiting.empty()) {
    lock.unlock();
    return std::thread(serve, kind, std::move(work)).detach();
  }
  const std::shared_ptr<Mailbox> mailbox = std::move(waiting.back());
  waiting.pop_back();
  mailbox->work = std::move(work);
  lock.unlock();
  mailbox->changed.notify_one();
}

}  // namespace gangway::libvirt
