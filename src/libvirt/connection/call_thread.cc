#include "libvirt/connection/call_thread.h"

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

namespace gangway::libvirt {
namespace {

using Work = std::function<void(const std::function<void()>&)>;

struct Mailbox {
  void serve() {
    const std::function<void()> done = [this] { is_busy = false; };
    for (std::unique_lock lock(mutex);; lock.lock()) {
      changed.wait(lock, [&] { return next || is_closed; });
      if (!next) return;
      const Work work = std::exchange(next, nullptr);
      lock.unlock();
      work(done);
    }
  }

  std::atomic<bool> is_busy = false;
  std::mutex mutex;  // for the rest
  std::condition_variable changed;
  Work next;
  bool is_closed = false;
};

class CallThread {
 public:
  CallThread() { std::thread(&Mailbox::serve, mailbox_).detach(); }
  CallThread(const CallThread&) = delete;
  ~CallThread() {
    const std::lock_guard lock(mailbox_->mutex);
    mailbox_->is_closed = true;
    mailbox_->changed.notify_one();
  }

  bool is_busy() const { return mailbox_->is_busy; }
  void start(Work work) {
    mailbox_->is_busy = true;
    std::unique_lock lock(mailbox_->mutex);
    mailbox_->next = std::move(work);
    lock.unlock();
    mailbox_->changed.notify_one();
  }

 private:
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
};

}  // namespace

void start_on_call_thread(Work work) {
  thread_local std::unique_ptr<CallThread> helper;
  if (!helper || helper->is_busy()) helper = std::make_unique<CallThread>();
  helper->start(std::move(work));
}

}  // namespace gangway::libvirt
