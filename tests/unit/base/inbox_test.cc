#include "base/inbox.h"

#include <gtest/gtest.h>

#include <thread>

namespace gangway {
namespace {

TEST(Inbox, RunsEachThreadsJobsOnceAndInOrder) {
  constexpr int kThreads = 4, kJobs = 20'000;
  asio::io_context context(1);
  Inbox inbox(context);
  std::array<int, kThreads> done{};
  int out_of_order = 0, left = kThreads * kJobs;
  std::vector<std::jthread> threads;
  for (int& own : done) {
    threads.emplace_back([&, own = &own] {
      for (int job = 0; job < kJobs; ++job) {
        inbox.post([&, own, job] {
          out_of_order += (*own)++ != job;
          if (--left == 0) context.stop();
        });
      }
    });
  }
  context.run_for(1min);
  EXPECT_EQ(left, 0);
  EXPECT_EQ(out_of_order, 0);
}

TEST(Inbox, RunsAJobThatAnotherJobPosts) {
  asio::io_context context(1);
  Inbox inbox(context);
  bool has_run = false;
  inbox.post([&] {
    inbox.post([&] {
      has_run = true;
      context.stop();
    });
  });
  context.run_for(1min);
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace gangway
