// The threads that do the loop's work for each page and each byte: busy sockets, and the tables of
// fingerprints. They have the loop's priority, and no CPU limit delays them, so other hosts and
// paused guests may wait for them. Whatever reads or compresses pages belongs in a Pool instead.
//
// Only the loop may call. The simulator has its own workers.cc.
#pragma once

#include "base/inbox.h"

namespace gangway {

// One thread with an event loop of its own. It is never destroyed.
class Worker {
 public:
  // The worker that should take over a socket which is about to carry that many bytes at once.
  // Null if the loop does better to keep it, or if no thread can be started.
  static Worker* for_transfer_of(size_t bytes);

  asio::io_context& context();
  void post(std::function<void()> job);  // which must not throw. Jobs run in the order given

 private:
  asio::io_context context_{1};
  Inbox inbox_{context_};
};

// Calls `begin`, and waits until any thread has called the function that it is given: once, with
// null or with what this is to throw.
Task<> on_another_thread(std::function<void(std::function<void(std::exception_ptr)>)> begin);

// Runs a job that visits that many pages' entries in a table: on a worker, or at once if they are
// too few to repay the waking. The job may refer to the caller's locals.
Task<> on_a_worker(size_t pages, std::function<void()> job);

}  // namespace gangway
