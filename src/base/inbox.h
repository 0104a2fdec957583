#pragma once

#include <atomic>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

#include "base/async.h"

namespace gangway {

// Hands jobs to the thread of an event loop, in order, and takes no lock for that.
//
// asio::post() wakes that thread while it holds the loop's lock. The thread then takes the caller's
// core, and waits for the lock until the caller gets a core again (journal/priority-inversion.md).
class Inbox {
 public:
  // It must last as long as the loop runs. It throws if there is no descriptor to be had.
  explicit Inbox(asio::io_context& context);

  void post(std::function<void()> job);  // from any thread. The job must not throw

 private:
  struct Letter {
    std::function<void()> job;
    Letter* next;
  };

  void await_bell();
  void run_jobs();

  asio::posix::stream_descriptor bell_;
  uint64_t rings_ = 0;
  std::atomic<Letter*> newest_ = nullptr;
};

Inbox& inbox_of_the_loop();

}  // namespace gangway
